"""Asks every replica, until enough of them have answered."""

import asyncio
import logging
from collections.abc import Awaitable, Callable, Collection, Iterable, Mapping, Sequence
from functools import reduce
from operator import or_
from typing import TypeVar

from hopfleet.net import Client, Network, Refused
from hopfleet.store.errors import PASSING
from hopfleet.store.marks import Marks
from hopfleet.store.protocol import CALL_S, MERGE, Holdings, Vote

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


class Replicas:
    def __init__(self, network: Network, addresses: Sequence[str]) -> None:
        self._network = network
        self.clients = [Client(network, address) for address in addresses]

    def extend(self, addresses: Sequence[str]) -> None:
        """Replicas are only ever added, at the end."""
        self.clients += [Client(self._network, each) for each in addresses[len(self.clients) :]]

    def close(self) -> None:
        for client in self.clients:
            client.close()

    def is_majority(self, votes: Collection[Vote]) -> bool:
        return sum(vote.serving for vote in votes) > len(self.clients) // 2

    async def merge(self, marks: Marks) -> dict[Client, Holdings]:
        """Have a majority remember `marks`, and tell what it holds from then on."""
        votes = await self.ask(lambda client: client.call(MERGE, marks, CALL_S), self.is_majority)
        return {client: vote for client, vote in votes.items() if vote.serving}

    async def ask(
        self,
        call: Callable[[Client], Awaitable[V]],
        enough: Callable[[Collection[V]], bool],
        *,
        heeds_all: bool = False,
    ) -> dict[Client, V]:
        """Repeat `call` at each replica until the votes that still count are `enough`."""
        votes: dict[int, V] = {}
        obstacles: dict[int, str] = {}
        calls: dict[int, asyncio.Task[V | None]] = {}

        async def attempt(replica: int, delay_s: float) -> V | None:
            if delay_s:
                await asyncio.sleep(delay_s)
            try:
                vote = await call(self.clients[replica])
            except PASSING as error:
                if isinstance(error, Refused) and obstacles.get(replica) != str(error):
                    log.warning("%s refuses: %s", self.clients[replica].address, error)
                obstacles[replica] = str(error)
                return None
            obstacles[replica] = "answered" if vote.serving else "catching up"
            return vote

        clock = asyncio.get_running_loop().time
        complain_at = clock() + COMPLAIN_S
        delay_s = 0.0
        try:
            while not enough(votes.values()):
                for replica in range(len(self.clients)):
                    if replica not in calls and not (replica in votes and votes[replica].serving):
                        calls[replica] = asyncio.create_task(attempt(replica, delay_s))
                delay_s = RETRY_S
                await asyncio.wait(calls.values(), return_when=asyncio.FIRST_COMPLETED)
                for replica in [replica for replica, task in calls.items() if task.done()]:
                    if (vote := calls.pop(replica).result()) is not None:
                        votes[replica] = vote
                        self.extend(vote.replicas if vote.serving else ())
                for replica in superseded(votes, heeds_all):
                    del votes[replica]
                if clock() > complain_at:
                    complain_at = clock() + COMPLAIN_S
                    log.warning("waiting for a majority of replicas: %s", obstacles)
        finally:
            for task in calls.values():
                task.cancel()  # repair brings the stragglers whatever they miss
        return {self.clients[replica]: vote for replica, vote in votes.items()}
