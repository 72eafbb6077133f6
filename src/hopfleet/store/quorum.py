"""Asks every replica, until enough of them have answered."""

import asyncio
import logging
from collections import deque
from collections.abc import Awaitable, Callable, Collection, Iterable, Mapping, Sequence
from functools import reduce
from operator import or_
from typing import TypeVar

from msgspec.structs import replace

from hopfleet.net import Client, Network, Refused, Unavailable
from hopfleet.store.errors import PASSING
from hopfleet.store.marks import Marks
from hopfleet.store.protocol import CALL_S, MERGE, Holdings, Vote

NEWCOMERS = 2  # that are added at once: etcd keeps its quorum, and its number stays odd
RETRY_S = 0.1
COMPLAIN_S = 15.0  # between warnings while a call waits

V = TypeVar("V", bound=Vote)

log = logging.getLogger(__name__)


def superseded(votes: Mapping[int, Vote], heeds_all: bool) -> list[int]:
    """The replicas that have restarted since they voted, and may have forgotten it.

    A returning replica tells the others its new incarnation in the very call that lists their
    holdings. So a write that it missed there is acknowledged along with that news.
    A disk that does not serve may be another fleet's, so only a catch-up's last call `heeds_all`.
    """
    heeded = {replica: vote for replica, vote in votes.items() if vote.serving or heeds_all}
    return [
        replica
        for replica, vote in heeded.items()
        if vote.incarnations.get(replica, 0)
        < max(other.incarnations.get(replica, 0) for other in heeded.values())
    ]


def covers_all_saved(replicas: int, heard: int, doubtful: int) -> bool:
    """Whether everything saved is on a disk that was heard from, if `doubtful` of those may be
    old or empty. At most a minority of disks is lost at once."""
    majority = replicas // 2 + 1
    copies_heard = majority - (replicas - heard)
    return copies_heard > min(doubtful, replicas - majority)


def merged(holdings: Iterable[Holdings]) -> Marks:
    return reduce(or_, (each.marks for each in holdings), Marks())


def has_gone_back(replicas: int, voters: Collection[int], heard: Collection[Holdings]) -> bool:
    """Whether a majority has voted with other files than it has now, and may so have forgotten.

    The `voters` must have been known before the call, or a first start could pass for a loss.
    """
    return 2 * sum(each.place in voters and not each.is_original for each in heard) > replicas


def has_never_voted(replica: int, replicas: int, heard: Collection[Holdings]) -> bool:
    """Before its first vote, a newcomer tells its incarnation to most of those before it."""
    earlier = replicas - NEWCOMERS
    witnesses = sum(each.serving and each.place < earlier for each in heard)
    told = {item for each in heard for item in each.incarnations.items() if item[0] == replica}
    told.difference_update(*(each.marks.removed for each in heard if each.serving))
    return not told and 0 < earlier <= replica and 2 * witnesses > earlier


class Replicas:
    """`addresses` only say where to begin. Any one replica's will do, since votes name the rest.

    If the caller `knows_all`, one that names no others is from before a growth, and has no vote.
    """

    def __init__(self, network: Network, addresses: Sequence[str], knows_all: bool = False) -> None:
        self._has_others = knows_all and len(addresses) > 1
        self.names = frozenset[int]()  # of the first generation that answered
        self._network, self._given = network, addresses
        self._clients: dict[str, Client] = {}
        self._ways: list[deque[Client]] = []  # to each replica, by its place; the first is in use
        self._count = 0
        self.extend(addresses)

    @property
    def clients(self) -> list[Client]:
        """One for each replica."""
        return [ways[0] for ways in self._ways[: self._count]]

    def extend(self, addresses: Sequence[str]) -> None:
        """Take note of further replicas, and of other addresses for those that are known."""
        self._count = max(self._count, len(addresses))
        self._ways += [deque() for _ in addresses[len(self._ways) :]]
        for address, ways in zip(addresses, self._ways, strict=False):
            if address not in self._clients:
                self._clients[address] = Client(self._network, address)
            if self._clients[address] not in ways:
                ways.append(self._clients[address])

    def close(self) -> None:
        for client in self._clients.values():
            client.close()

    def is_majority(self, votes: Collection[Vote]) -> bool:
        """Of the replicas that the voters themselves list, whatever this caller was told."""
        serving = {vote.place: len(vote.replicas) for vote in votes if vote.serving}
        return 2 * len(serving) > max(serving.values(), default=0)

    async def merge(self, marks: Marks) -> dict[Client, Holdings]:
        """Have a majority remember `marks`, and tell what it holds from then on."""
        if marks != Marks():
            marks = replace(marks, meant_for=self.names)
        votes = await self.ask(lambda client: client.call(MERGE, marks, CALL_S), self.is_majority)
        holdings = {client: vote for client, vote in votes.items() if vote.serving}
        if not self.names and (found := merged(holdings.values())).is_named:
            self.names = found.names
        return holdings

    def _is_from(self, replica: int, client: Client, vote: Vote) -> bool:
        """Whether that replica gave the vote. If another did, its address is put in its place."""
        if vote.place < 0:
            is_listed = client.address in vote.replicas
            if not is_listed and len(self._given) != len(vote.replicas):
                self.extend(vote.replicas if vote.serving else ())
                return False
            vote.place = vote.replicas.index(client.address) if is_listed else replica
        if vote.serving:
            self.extend(vote.replicas)
            if client not in self._ways[vote.place]:
                self._ways[vote.place].append(client)
        return vote.place == replica

    async def ask(
        self,
        call: Callable[[Client], Awaitable[V]],
        enough: Callable[[Collection[V]], bool],
        *,
        heeds_all: bool = False,
    ) -> dict[Client, V]:
        """Repeat `call` at each replica until the votes that still count are `enough`."""
        votes: dict[int, V] = {}
        voters: dict[int, Client] = {}
        obstacles: dict[int, str] = {}
        calls: dict[int, asyncio.Task[V | None]] = {}

        async def attempt(replica: int, delay_s: float) -> V | None:
            if delay_s:
                await asyncio.sleep(delay_s)
            client = (ways := self._ways[replica])[0]
            try:
                if not self._is_from(replica, client, vote := await call(client)):
                    raise Unavailable(f"{client.address} is another replica")
                if self._has_others and len(vote.replicas) == 1:
                    raise Unavailable(f"{client.address} takes itself for the only replica")
            except PASSING as error:
                if isinstance(error, Refused) and obstacles.get(replica) != str(error):
                    log.warning("%s refuses: %s", client.address, error)
                if ways[0] is client:
                    ways.rotate(-1)
                obstacles[replica] = str(error)
                return None
            obstacles[replica] = "answered" if vote.serving else "catching up"
            voters[replica] = client
            return vote

        clock = asyncio.get_running_loop().time
        complain_at = clock() + COMPLAIN_S
        delay_s = 0.0
        try:
            while not enough(votes.values()):
                for replica in range(len(self._ways)):
                    if replica not in calls and not (replica in votes and votes[replica].serving):
                        calls[replica] = asyncio.create_task(attempt(replica, delay_s))
                delay_s = RETRY_S
                await asyncio.wait(calls.values(), return_when=asyncio.FIRST_COMPLETED)
                for replica in [replica for replica, task in calls.items() if task.done()]:
                    if (vote := calls.pop(replica).result()) is not None:
                        votes[replica] = vote
                for replica in superseded(votes, heeds_all):
                    del votes[replica]
                if clock() > complain_at:
                    complain_at = clock() + COMPLAIN_S
                    log.warning("waiting for a majority of replicas: %s", obstacles)
        finally:
            for task in calls.values():
                task.cancel()  # repair brings the stragglers whatever they miss
        listed = (len(vote.replicas) for vote in votes.values() if vote.serving)
        self._count = max(listed, default=self._count)
        return {voters[replica]: vote for replica, vote in votes.items()}
