"""One replica: it answers calls, catches up after every start, and repairs itself."""

import asyncio
import itertools
import logging
import secrets
import shutil
from asyncio import to_thread
from collections.abc import Awaitable, Callable, Collection, Iterable, Mapping, Sequence
from contextlib import closing, suppress
from pathlib import Path
from typing import NoReturn

from msgspec.structs import replace

from hopfleet.net import Client, Method, Network, Refused, Server, Unavailable
from hopfleet.net.wire import Reply, Request
from hopfleet.store import files, protocol, transfer
from hopfleet.store.disk import Disk
from hopfleet.store.errors import PASSING, Corrupt, Fenced
from hopfleet.store.marks import DRAFT, MAP, Bundle, Marks, Segment
from hopfleet.store.protocol import (
    CALL_S,
    Chunk,
    Held,
    Holdings,
    Offer,
    Progress,
    Receipt,
    Record,
    Remnant,
    Vote,
)
from hopfleet.store.quorum import (
    RETRY_S,
    Replicas,
    covers_all_saved,
    has_gone_back,
    has_never_voted,
)
from hopfleet.store.rights import allowed

REPAIR_S = 1.0  # between comparisons, with one peer after another
COPIES_AT_ONCE = 4  # so that reading, sending and syncing overlap
GLANCE_S = 1.0  # that a replica which is stopping waits for a peer's list
SWEEP_S = 5.0
SCRUB_S = 1800.0
ROOM_BYTES = 256 << 20
PATIENCE_S = 10.0  # between complaints about absent replicas

log = logging.getLogger(__name__)


class StoreServer:
    """`addresses` lists the replicas in one order for all of them. This one is at `index`.

    `lost` gives the places of those that the operator says are not coming back. Where no disk
    has anything, it begins a new fleet only if it `may_found` one.
    """

    def __init__(
        self,
        network: Network,
        addresses: Sequence[str],
        index: int,
        directory: Path,
        lost: Callable[[], Collection[int]] = tuple,
        may_found: Callable[[], bool] = lambda: True,
    ) -> None:
        self._lost, self._may_found = lost, may_found
        self._replicas = Replicas(network, addresses)
        self._network, self._addresses = network, list(addresses)
        self._is_new = False  # it has never voted, and so its disk has lost nothing
        self._index = index
        self._directory = directory
        self._disk: Disk | None = None
        self._incarnation: int | None = None  # None until it has caught up
        self._followed: dict[str, Segment] = {}  # by kind of log: the last that was added to
        self._writing = asyncio.Lock()  # keeps chunks in the order in which they came

    def mount(self, server: Server) -> None:
        def handle(
            method: Method[Request, Reply], answer: Callable[[Disk, Request], Awaitable[Reply]]
        ) -> None:
            server.handle(method, lambda it, by: self._answer(answer, allowed(by.role, method, it)))

        handle(protocol.MERGE, self._merge)
        handle(protocol.APPEND, self._append)
        handle(protocol.SPREAD, self._keep)
        handle(protocol.INSTALL, self._install)
        handle(protocol.FETCH, Disk.read)
        handle(protocol.READ_INDEX, lambda disk, bundle: to_thread(disk.shelf.verify, bundle))
        handle(protocol.READ_CHUNK, lambda disk, place: to_thread(disk.shelf.read, place))
        handle(protocol.DOUBT, lambda disk, it: to_thread(disk.shelf.verify, it, thoroughly=True))
        handle(protocol.READ_FILE, lambda disk, place: to_thread(disk.shelf.read_file, place))
        handle(protocol.REMNANTS, lambda disk, bundle: to_thread(disk.shelf.remnants, bundle))
        handle(protocol.READ_REMNANT, lambda disk, at: to_thread(disk.shelf.read_remnant, *at))
        handle(protocol.WRITE_CHUNK, self._write)

    def count_with(self, addresses: Sequence[str]) -> None:
        """Take in the further replicas of a longer list. Whoever calls this one then does too."""
        if len(addresses) >= len(self._addresses):
            self._addresses = list(addresses)
            self._replicas.extend(addresses)

    @property
    def generation(self) -> Marks | None:
        return self._disk.marks.generation if self._disk else None

    @property
    def serving(self) -> bool:
        """Whether it has caught up, so that its answers count."""
        disk = self._disk
        return (
            disk is not None
            and disk.sound
            and disk.marks.incarnations.get(self._index, 0) == self._incarnation
        )

    @property
    def has_room(self) -> bool:
        """Whether this machine should take on work that reads or builds in its directory."""
        with suppress(OSError):
            return shutil.disk_usage(self._directory).free >= ROOM_BYTES
        return False

    async def run(self) -> None:
        """Catch up, then repair, prune and scrub until cancelled."""
        sweep, scrub = self._every(SWEEP_S, Disk.sweep), self._every(SCRUB_S, Disk.scrub)
        with closing(self._replicas):
            await transfer.together([self._stay_current(), sweep, scrub, self._keep_mending()])

    async def fill_gaps(self) -> bool:
        """Take what the others have, for a stop after which the directory may be backed up.

        Say whether it is fit for that. It is not if too few answer to tell.
        """
        if (disk := self._disk) is None or not self.serving:
            return False

        async def ask(peer: Client) -> Holdings | None:
            with suppress(*PASSING):
                return await self._compare(disk, peer, GLANCE_S)
            return None

        wanted: set[Bundle] = set()
        with closing(Replicas(self._network, self._addresses)) as replicas:
            peers = [each for n, each in enumerate(replicas.clients) if n != self._index]
            answers = await asyncio.gather(*map(ask, peers))
            for peer, holdings in zip(peers, answers, strict=True):
                if holdings:
                    try:
                        await take_published(peer, holdings, disk)
                    except OSError:
                        return False
                    except PASSING:  # another may have it
                        wanted |= {each for each in holdings.bundles if each.kind != DRAFT}
        heard = [each for each in answers if each]
        doubtful = sum(not each.serving for each in heard)
        is_informed = covers_all_saved(1 + len(peers), 1 + len(heard), doubtful)
        return is_informed and not any(map(disk.marks.keeps, wanted - disk.shelf.bundles()))

    def close(self) -> None:
        """Record a clean stop, after which a copy of the files is a backup. Cancel `run` first."""
        disk = self._disk
        if disk is not None and disk.sound and self.serving:
            with suppress(OSError):  # then `restore` refuses such a copy
                disk.note_clean_stop()
        self._disk = None

    async def _answer(
        self, answer: Callable[[Disk, Request], Awaitable[Reply]], request: Request
    ) -> Reply:
        disk = self._disk
        if disk is None or not disk.sound:
            raise Unavailable("the replica is reading its disk")
        try:
            reply = await answer(disk, request)
        except (OSError, Corrupt) as error:
            raise Unavailable(str(error)) from error
        if disk is not self._disk or not disk.sound:
            raise Unavailable("the replica's disk changed during the call")
        if isinstance(reply, Vote):
            reply.replicas, reply.place = self._addresses, self._index
        return reply

    async def _compare(self, disk: Disk, peer: Client, timeout_s: float = CALL_S) -> Holdings:
        ours = replace(disk.marks, sender=self._index)
        theirs = await peer.call(protocol.MERGE, ours, timeout_s)
        if not disk.marks.contradicts(theirs.marks):  # this disk may have forgotten a growth
            self.count_with(self._addresses + theirs.replicas[len(self._addresses) :])
        return theirs

    async def _merge(self, disk: Disk, marks: Marks) -> Holdings:
        disk.check(marks)
        if marks.sender >= len(self._addresses):
            raise Refused(f"the caller is not among the fleet's {len(self._addresses)} replicas")
        # An empty disk belongs to the fleet that it catches up from, and not to the first caller.
        is_wary = marks.is_named and not (disk.marks.is_named or self.serving)
        is_durable = False
        with (
            files.unless_unwritable()
        ):  # then its vote is void, but others need its list to catch up
            await disk.remember(Marks() if is_wary else marks)
            is_durable = True
        # An earlier restore of the same backup would take the new names for its own.
        nameless = replace(disk.marks, names=frozenset(), is_named=False, founded=0)
        return Holdings(
            serving=self.serving and is_durable and not is_wary,
            incarnations=disk.marks.incarnations,
            marks=nameless if is_wary else disk.marks,
            # Copied, since later records would belong with later marks.
            segments={name: Held(held.end, set(held.missing)) for name, held in disk.held.items()},
            bundles={each for each in disk.shelf.bundles() if each.kind != DRAFT},
            stopped_cleanly=False,
            is_original=disk.is_original,
            lost_ends=disk.lost_ends,
        )

    async def _append(self, disk: Disk, record: Record) -> Receipt:
        try:
            disk.marks.check_writer(record.segment)
            receipt = await self._keep(disk, record)
            # A fence that came during the sync was answered with a list that lacks this record.
            disk.marks.check_writer(record.segment)
        except Fenced:
            return Receipt(serving=False, incarnations=disk.marks.incarnations, refusal=disk.marks)
        return receipt

    async def _keep(self, disk: Disk, record: Record) -> Receipt:
        if disk.marks.is_other_than(record.meant_for) or await self._would_leave_gap(disk, record):
            # Not remembered: the restored fleet's own writers may have earlier terms.
            name, term = record.segment
            fence = Marks(fences={name: term._replace(tiebreak=term.tiebreak + 1)})
            return Receipt(serving=False, incarnations=disk.marks.incarnations, refusal=fence)
        if not disk.marks.is_meant(record.meant_for):
            raise Unavailable("the replica has been restored, and is catching up")
        await disk.append(record.segment, [(record.sequence, record.payload)])
        return Receipt(serving=self.serving, incarnations=disk.marks.incarnations)

    async def _would_leave_gap(self, disk: Disk, record: Record) -> bool:
        """A majority has the record before, unless the writer has outlived a restore."""
        segment = record.segment

        def reaches(held: Mapping[Segment, Held]) -> bool:
            return held.get(segment, Held()).end >= record.sequence

        if self._followed.get(segment.log.kind) != segment and not reaches(disk.held):
            holdings = await asyncio.wait_for(self._replicas.merge(Marks()), CALL_S)
            if not any(reaches(each.segments) for each in holdings.values()):
                return True
        self._followed[segment.log.kind] = segment
        return False

    async def _write(self, disk: Disk, chunk: Chunk) -> None:
        async with self._writing:
            await to_thread(disk.shelf.write, chunk)

    async def _install(self, disk: Disk, offer: Offer) -> Progress:
        unfinished = await to_thread(disk.shelf.install, offer)
        return Progress(
            serving=self.serving, incarnations=disk.marks.incarnations, unfinished=unfinished
        )

    async def _stay_current(self) -> NoReturn:
        turns = itertools.count()
        while True:
            try:
                if self._disk is None or not self._disk.sound:
                    self._disk = self._incarnation = None
                    self._disk = await to_thread(Disk, self._directory)
                if self.serving:
                    await self._repair(self._disk, next(turns))
                else:
                    await self._catch_up(self._disk)
                    await self._disk.sweep()  # the process may not live for SWEEP_S
            except TimeoutError:
                log.warning(
                    "cannot catch up until more replicas answer: this disk may be old. "
                    "If one is gone for good, say so with `hopfleet lost NAME`"
                )
            except PASSING as error:
                log.log(logging.DEBUG if self.serving else logging.WARNING, "repair: %s", error)
            await asyncio.sleep(REPAIR_S if self.serving else RETRY_S)

    async def _catch_up(self, disk: Disk) -> None:
        """No disk can tell that it is old, so take all that the others have before serving."""

        def enough(heard: Collection[Holdings]) -> bool:
            self._is_new |= has_never_voted(self._index, len(self._addresses), heard)
            places = {each.place for each in heard}.union(lost := self._lost())
            are_all_left = bool(lost) and places.issuperset(range(len(self._addresses)))
            trusted = sum(
                each.serving
                or (are_all_left and each.is_original)
                or (self._is_new and each.place == self._index)
                for each in heard
            )
            return covers_all_saved(len(self._addresses), len(heard), len(heard) - trusted)

        async def compare(*, heeds_all: bool) -> dict[Client, Holdings]:
            async with asyncio.timeout(PATIENCE_S):
                holdings = await self._replicas.ask(
                    lambda client: self._compare(disk, client),
                    enough,
                    heeds_all=heeds_all,
                )
            for each in sorted(holdings.values(), key=lambda each: not each.serving):
                await disk.remember(each.marks)  # singly, since one may be another fleet's
            return holdings

        known = list(disk.marks.incarnations.items())
        heard = await compare(heeds_all=False)
        voters = set(disk.marks.incarnations)
        if has_gone_back(len(self._addresses), voters, heard.values()):
            heard = await compare(heeds_all=False)  # now that the voters are known
        is_blank = not (disk.marks.names or disk.marks.backups or disk.marks.epoch)
        if is_blank and not (disk.held or self._may_found()):
            await asyncio.sleep(REPAIR_S)
            raise Unavailable("all disks are empty: restore a backup, or see `hopfleet init`")
        # By chance, so that disks which all come from a backup do not repeat the lost numbers.
        incarnation = disk.marks.incarnations.get(self._index, 0) + 1 + secrets.randbits(24)
        names = disk.marks.names or frozenset({secrets.randbits(63)})
        drawn = Marks(incarnations={self._index: incarnation}, names=names)
        if disk.marks.is_restored and not disk.marks.names:
            drawn = replace(drawn, founded=disk.marks.next_restore())
        elif (is_blank and disk.held) or has_gone_back(
            len(self._addresses), voters, heard.values()
        ):
            log.warning("most replicas have lost their disks, or run on copies")
            drawn = replace(drawn, gone_back=disk.marks.next_restore())
        await disk.settle(drawn)
        heard = await compare(heeds_all=True)
        if 2 * sum(names <= each.marks.names for each in heard.values()) > len(self._addresses):
            await disk.remember(Marks(names=names, is_named=True))
        # An earlier release's restore kept the incarnations of the replicas that it removed. Those
        # of a newcomer are known only once most have accepted it, which would have been heard.
        removed = frozenset(each for each in known if each[0] >= len(self._addresses))
        await disk.remember(Marks(removed=removed))
        # Reading every kept map would take minutes. Only those matter that count on this copy.
        for bundle in sorted(filter(disk.marks.keeps, disk.shelf.bundles())):
            copies_elsewhere = sum(bundle in holdings.bundles for holdings in heard.values()) - 1
            if copies_elsewhere <= len(self._addresses) // 2:
                with suppress(FileNotFoundError):
                    await to_thread(disk.shelf.verify, bundle)
        await copy_from_all(heard, disk)
        self._incarnation, self._is_new = incarnation, False
        log.info("caught up, as incarnation %d", incarnation)

    async def _repair(self, disk: Disk, turn: int) -> None:
        clients = self._replicas.clients
        peers = [*clients[self._index + 1 :], *clients[: self._index]] or clients
        peer = peers[turn % len(peers)]
        await take_published(peer, await self._compare(disk, peer), disk)

    async def _keep_mending(self) -> NoReturn:
        """Ever more rarely while that fails, since each try reads all the damaged copies."""
        wait_s = SWEEP_S
        while True:
            await asyncio.sleep(wait_s)
            if self._disk and self.serving:
                is_whole = await mend_maps(self._replicas.clients, self._disk)
                wait_s = SWEEP_S if is_whole else min(2 * wait_s, SCRUB_S)

    async def _every(self, period_s: float, chore: Callable[[Disk], Awaitable[None]]) -> NoReturn:
        while True:
            await asyncio.sleep(period_s)
            if self._disk is not None:
                try:
                    await chore(self._disk)
                except PASSING as error:
                    log.warning("%s: %s", chore.__name__, error)


async def take_published(peer: Client, holdings: Holdings, disk: Disk) -> None:
    await disk.remember(holdings.marks)
    # The builder of a map that is not published yet is still sending it.
    holdings.bundles = {
        each for each in holdings.bundles if each.kind != MAP or each.number in disk.marks.maps
    }
    await _copy_missing(peer, holdings, disk)


async def mend_maps(peers: Sequence[Client], disk: Disk) -> bool:
    """Put the maps that it lacks together from damaged copies. Say whether it now has all."""
    published = {Bundle(MAP, *each) for each in disk.marks.maps.items()}
    for bundle in sorted(published - disk.shelf.bundles()):
        remnants: list[tuple[Client, Remnant]] = []
        for peer in peers:
            with suppress(*PASSING):
                found = await peer.call(protocol.REMNANTS, bundle, protocol.INSTALL_S)
                remnants += [(peer, each) for each in found]
        with suppress(*PASSING):
            if await transfer.mend(remnants, bundle, disk.shelf):
                log.warning("map %d was put together from its damaged copies", bundle.number)
    return published <= disk.shelf.bundles()


async def copy_from_all(heard: Mapping[Client, Holdings], disk: Disk) -> None:
    """Every one has its turn before a failure is raised, since the next may have a sound copy."""
    failures = []
    for peer, holdings in heard.items():
        try:
            await _copy_missing(peer, holdings, disk)
        except PASSING as error:
            failures.append(error)
    if failures:
        raise failures[0]


async def _copy_missing(peer: Client, holdings: Holdings, disk: Disk) -> None:
    bundles = sorted(holdings.bundles - disk.shelf.bundles())
    queue: Iterable[Bundle | Segment] = itertools.chain(bundles, holdings.segments)

    async def copy() -> None:
        for item in queue:
            if isinstance(item, Bundle):
                if disk.marks.keeps(item):
                    await transfer.download(peer, item, disk.shelf)
            elif disk.marks.keeps(item.log):
                missing = holdings.segments[item].beyond(disk.held.get(item, Held()))
                async for payloads in transfer.fetch(peer, item, missing):
                    await disk.append(item, payloads)

    await transfer.together(copy() for _ in range(COPIES_AT_ONCE))
