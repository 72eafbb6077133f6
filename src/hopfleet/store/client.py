"""What coordinators and shards ask of the store."""

import asyncio
import logging
import random
import shutil
from asyncio import to_thread
from collections.abc import AsyncIterator, Callable, Collection, Mapping, Sequence
from contextlib import AbstractAsyncContextManager, ExitStack, asynccontextmanager, suppress
from pathlib import Path
from typing import NamedTuple
from weakref import WeakValueDictionary

from hopfleet.core.access import Entry
from hopfleet.core.findings import Findings
from hopfleet.core.history import last_editions
from hopfleet.core.job import Job
from hopfleet.net import Client, Network, Refused
from hopfleet.store import batches, files, transfer
from hopfleet.store.batches import Batches
from hopfleet.store.chain import Chain
from hopfleet.store.errors import PASSING, Corrupt, Lost, NotKept, raise_if_unwritable
from hopfleet.store.jobs import read_job, write_job
from hopfleet.store.logs import Logs, Writer
from hopfleet.store.marks import DRAFT, JOB, MAP, Bundle, Descent, Log, Marks, Pause, Term
from hopfleet.store.protocol import (
    CALL_S,
    INSTALL_S,
    MERGE,
    READ_FILE,
    REMNANTS,
    Offer,
    Place,
    Progress,
    Remnant,
)
from hopfleet.store.quorum import RETRY_S, Replicas, merged
from hopfleet.store.shelf import DAMAGED, Shelf

log = logging.getLogger(__name__)


class Highest(NamedTuple):
    """How far the fleet has come. Each number is 0 before the first, and never goes back."""

    round: int
    sealed: bool  # that round takes no more batches
    published: bool  # and has its map
    epoch: int
    version: int
    cancelled: int = 0
    unbuilt: int = 0
    pause: Pause = Pause()
    editions: tuple[int, ...] = ()
    used: int = 0
    restored_at: int = 0
    is_held: bool = False


class ShardLog:
    """An owner's hold on one shard of one round."""

    def __init__(self, saved: Batches, writer: Writer) -> None:
        self.saved = saved  # by earlier owners
        self._writer = writer

    async def save(self, findings: Findings) -> None:
        """Return once a majority has fsynced the batch, or raise Fenced. One at a time."""
        await self._writer.append(batches.encode(findings))


class Store:
    """Every call waits for a majority for as long as it takes. Cancel it to give up.

    `directory` is the local replica's, whose files are then read in place, or else a cache.
    A cache needs no copy of what the replica in `beside` holds, and writes nothing there.
    """

    def __init__(
        self,
        network: Network,
        addresses: Sequence[str],
        directory: Path,
        beside: Path | None = None,
        *,
        is_durable: bool = True,
        knows_all: bool = False,
    ) -> None:
        self._replicas = Replicas(network, addresses, knows_all)
        self._logs = Logs(self._replicas, directory)
        self._shelf = Shelf(directory, is_durable=is_durable)
        self._beside = Shelf(beside) if beside else None
        self._marks = Marks()  # as last heard
        self._downloads: WeakValueDictionary[Bundle, asyncio.Lock] = WeakValueDictionary()

    def close(self) -> None:
        self._replicas.close()

    async def save_job(self, round: int, job: Job, epoch: int) -> None:
        await self.adopt_job(round, await self.stage_job(round, job), epoch)

    async def adopt_job(self, round: int, name: str, epoch: int) -> None:
        """Begin a round with a staged job, or revise its job. Raise Fenced after a later leader."""
        _, writer = await self._logs.take_over(Log(JOB, round), epoch)
        await writer.append(name.encode())

    async def fence_job(self, round: int, epoch: int) -> bool:
        """Keep earlier leaders from beginning that round. Say whether it has been begun."""
        await self._merge(Marks(epoch=epoch, fences={Log(JOB, round): Term(epoch, 0)}))
        return (await self.highest()).round >= round

    async def stage_job(self, round: int, job: Job) -> str:
        """Copy a job to a majority, for as long as the round is kept. Return a name for it."""
        scratch = files.Scratch(self._shelf.scratch)
        await to_thread(write_job, job, scratch.path / JOB)
        return (await self._replicate(JOB, round, scratch.path / JOB)).name

    async def load_job(self, round: int) -> Job | None:
        """The latest revision, or None if none was saved."""
        snapshot = await self._logs.read(round, lambda log: log.kind == JOB, Marks())
        if not snapshot.records:
            return None
        return await self.staged_job(snapshot.records[-1].read().decode())

    async def rounds_with_jobs(self) -> list[int]:
        holdings = (await self._replicas.merge(Marks())).values()
        logs = {segment.log for each in holdings for segment in each.segments}
        return sorted(each.number for each in logs if each.kind == JOB)

    async def staged_job(self, name: str) -> Job:
        async with self._open(Bundle.parse(name)) as directory:
            return await to_thread(read_job, directory)

    async def take_over(self, round: int, shard: int, epoch: int) -> ShardLog:
        """Fence the shard's earlier owners and read what they saved. Raise Fenced if too late."""
        snapshot, writer = await self._logs.take_over(Log.of_shard(round, shard), epoch)
        return ShardLog(Batches(snapshot.records, snapshot.scratch), writer)

    def events(self, epoch: int) -> Chain:
        return Chain(self._replicas, self._logs, epoch)

    async def read(self, round: int) -> Batches:
        """Every batch saved so far, and for each shard perhaps one that is still being saved."""
        return await self._read(round, Marks())

    async def follow(self, round: int) -> AsyncIterator[Batches]:
        """As `read`, and then whenever it is asked, the batches that have been saved since."""
        had = None
        while True:
            found = await self._logs.read(round, lambda log: log.shard is not None, Marks(), had)
            had = found.counts
            yield Batches(found.records, found.scratch)

    async def seal(self, round: int) -> Batches:
        """End the round. Return every batch that was, or will yet be, acknowledged in it."""
        return await self._read(round, Marks(round=round, sealed=round))

    async def cancel(self, round: int) -> None:
        """Seal the round, and remember that it was on the operator's word."""
        await self._merge(Marks(round=round, sealed=round, cancelled=round))

    async def pause(self, pause: Pause) -> None:
        await self._merge(Marks(pause=pause, epoch=pause.epoch))

    async def access(self, *changed: Entry) -> dict[str, Entry]:
        """All entries, once a majority has these."""
        await self._merge(Marks(access={each.key: each for each in changed}))
        return self._marks.access

    @property
    def leaked(self) -> frozenset[str]:
        """The digests of revoked certificates and shared tokens, as last heard."""
        return self._marks.leaked

    async def note_gone_back(self) -> None:
        """Hold the fleet, as after a restore."""
        await self._merge(Marks())
        await self._merge(Marks(gone_back=self._marks.next_restore()))

    async def confirm(self, restored_at: int, used: int) -> None:
        """End the hold of that restore. Rounds will have higher numbers than `used`."""
        await self._merge(Marks(confirmed=restored_at, used=used))

    async def add_editions(self, editions: Collection[int]) -> None:
        await self._merge(Marks(editions=last_editions(editions)))

    async def note_start(self, addresses: Mapping[str, str], leaked: frozenset[str]) -> None:
        """With the replicas' addresses, by name."""
        members = frozenset(f"{name} {address}" for name, address in addresses.items())
        await self._merge(Marks(addresses=members, members=members, leaked=leaked))

    async def skip_to_epoch(self, epoch: int) -> None:
        await self._merge(Marks(epoch=epoch))

    async def set_aside(self, round: int) -> None:
        """End a round without a map. Its job and batches stay until another round ends so."""
        await self._merge(Marks(round=round, sealed=round, unbuilt=round))

    async def send_ahead(self, version: int, draft: Path) -> None:
        """Move some of a map's files to a majority, which `publish` then need not send them."""
        await self._replicate(DRAFT, version, draft)

    async def publish(self, round: int, version: int, built: Path, epoch: int) -> None:
        """Move a built map into the store, as a round's result.

        The first map chosen for a version stands: a later builder only completes its publication.
        Raise Fenced if a later builder is at work.
        """
        snapshot, writer = await self._logs.take_over(Log(MAP, version), epoch)
        bundle = Bundle.parse(snapshot.records[-1].read().decode()) if snapshot.records else None
        if bundle and await self._stands(bundle):
            await to_thread(shutil.rmtree, built)
        else:
            bundle = await self._replicate(MAP, version, built)
            await writer.append(bundle.name.encode())
        await self._merge(Marks(round=round, published=round, maps={version: bundle.digest}))

    async def _stands(self, chosen: Bundle) -> bool:
        """Not if no replica has either the map or word of its publication, as after a restore."""
        try:
            async with self._open(chosen):
                return True
        except Lost:
            return chosen.number in self._marks.maps

    @asynccontextmanager
    async def open_map(
        self, version: int, only: Callable[[str], bool] | None = None
    ) -> AsyncIterator[Path]:
        """A verified local copy, which pruning spares during the block. Raise NotKept if none.

        A cache can fetch `only` some of its files.
        """
        bundle = await self._map(version)
        part = await self._download_part(bundle, only) if only else None
        async with self._open(part or bundle, whole=bundle) as directory:
            yield directory

    async def sweep(self) -> None:
        """Have a cache let go of what is pruned, and of parts of maps, unless they are in use."""
        await self._merge(Marks())
        await to_thread(self._shelf.sweep, self._marks)

    async def map_file(self, version: int, name: str) -> bytes:
        """One small file, without the cost of fetching or checking the rest."""
        place = Place(await self._map(version), name, 0)
        for client, bundles in (await self._merge(Marks())).items():
            if place.bundle in bundles:
                with suppress(*PASSING):
                    return await client.call(READ_FILE, place, CALL_S)
        async with self._open(place.bundle) as directory:
            return await to_thread((directory / name).read_bytes)

    async def _map(self, version: int) -> Bundle:
        if version not in self._marks.maps:
            await self._merge(Marks())
        if version not in self._marks.maps:
            raise NotKept(f"there is no map {version}")
        return Bundle(MAP, version, self._marks.maps[version])

    async def versions(self, latest: int) -> list[int]:
        """Those of the maps that are kept, up to a published one. Numbers may have been skipped."""
        if latest and latest not in self._marks.maps:
            await self._merge(Marks())
        return sorted(version for version in self._marks.maps if version <= latest)

    async def prune(
        self, first_round: int, first_version: int, dropped: Collection[int] = ()
    ) -> None:
        """Let go of earlier rounds and maps, and of those `dropped`. The latest always stay."""
        highest = await self.highest()
        first_round = min(first_round, highest.round)
        first_version = min(first_version, highest.version)
        gone = frozenset(version for version in dropped if version < highest.version)
        await self._merge(Marks(first_round=first_round, first_version=first_version, dropped=gone))

    async def prune_hops(self, first_version: int) -> None:
        """Let go of earlier maps' hop results. The latest map keeps its own."""
        await self._merge(Marks(first_with_hops=min(first_version, (await self.highest()).version)))

    async def highest(self) -> Highest:
        holdings = (await self._replicas.merge(Marks())).values()
        marks = merged(holdings)
        if any(each.marks != marks for each in holdings):
            await self._merge(marks)  # or another majority might tell of less
        self._hear(marks)
        return Highest(
            round=marks.round,
            sealed=0 < marks.round <= marks.sealed,
            published=0 < marks.round <= marks.published,
            epoch=marks.epoch,
            version=max(marks.maps, default=0),
            cancelled=marks.cancelled,
            unbuilt=marks.unbuilt,
            pause=marks.pause,
            editions=marks.editions,
            used=marks.used,
            restored_at=marks.restored_at,
            is_held=marks.is_held,
        )

    async def descent(self) -> Descent:
        return merged((await self._replicas.merge(Marks())).values()).descent

    async def incarnations(self) -> dict[int, int]:
        """By replica. Each takes a new one whenever it starts."""
        return merged((await self._replicas.merge(Marks())).values()).incarnations

    async def _merge(self, marks: Marks) -> dict[Client, set[Bundle]]:
        holdings = await self._replicas.merge(marks)
        self._hear(merged(holdings.values()))
        return {client: each.bundles for client, each in holdings.items()}

    def _hear(self, marks: Marks) -> None:
        """A worker outlives a restore, after which what it heard before no longer holds."""
        self._marks = marks if self._marks.contradicts(marks) else self._marks | marks

    async def _read(self, round: int, marks: Marks) -> Batches:
        snapshot = await self._logs.read(round, lambda log: log.shard is not None, marks)
        return Batches(snapshot.records, snapshot.scratch)

    async def _replicate(self, kind: str, number: int, source: Path) -> Bundle:
        bundle = await to_thread(self._shelf.add, kind, number, source)
        offer = Offer(bundle, await to_thread(self._shelf.verify, bundle))

        async def upload(client: Client) -> Progress:
            try:
                return await transfer.upload(self._shelf, offer, client)
            except FileNotFoundError:
                raise NotKept(f"{bundle.name} vanished before a majority had it") from None

        with files.pinned(self._shelf.folder(bundle)):
            await self._replicas.ask(upload, self._replicas.is_majority)
        return bundle

    @asynccontextmanager
    async def _open(self, bundle: Bundle, whole: Bundle | None = None) -> AsyncIterator[Path]:
        """A part that is absent or damaged gives way to the `whole`."""
        while True:
            with ExitStack() as pin:
                if content := await self._borrow(bundle, pin):
                    yield content
                    return
                try:
                    pin.enter_context(files.pinned(self._shelf.folder(bundle)))
                    await to_thread(self._shelf.verify, bundle)
                except (FileNotFoundError, BlockingIOError, Corrupt):
                    pass
                else:
                    yield self._shelf.content(bundle)
                    return
            if whole and bundle != whole:
                bundle = whole
                continue
            async with self._downloads.setdefault(bundle, asyncio.Lock()), self._turn(bundle):
                await self._download(bundle)

    def _turn(self, bundle: Bundle) -> AbstractAsyncContextManager[None]:
        """One process of a machine fetches it for all."""
        return files.in_turn(self._shelf.scratch / f"{bundle.name}.turn")

    async def _borrow(self, bundle: Bundle, pin: ExitStack) -> Path | None:
        """The local replica's copy, if it is sound. One that was cached meanwhile then goes."""
        if shelf := self._beside:
            with suppress(OSError):
                pin.enter_context(files.pinned(shelf.folder(bundle)))
                if await to_thread(shelf.sound_index, bundle):
                    if (cached := self._shelf.folder(bundle)).exists():
                        await to_thread(files.remove_if_idle, cached, self._shelf.scratch)
                    return shelf.content(bundle)
        return None

    async def _download(self, bundle: Bundle) -> None:
        """Try each holder once, unless another reader has fetched it meanwhile."""
        if self._shelf.folder(bundle).exists():
            return await asyncio.sleep(RETRY_S)
        held = await self._merge(Marks())
        holders = [client for client, bundles in held.items() if bundle in bundles]
        if not holders and not self._marks.keeps(bundle):
            raise NotKept(f"{bundle.kind} {bundle.number} was pruned")
        holders = holders or await self._last_holders(bundle)
        with suppress(OSError):
            await to_thread(self._shelf.sweep, self._marks)  # a cache has no other sweeper
        for client in holders:
            try:
                return await transfer.download(client, bundle, self._shelf)
            except PASSING as error:
                raise_if_unwritable(error)
                log.info("fetching %s from %s: %s", bundle.name, client.address, error)
        await asyncio.sleep(RETRY_S)

    async def _download_part(self, bundle: Bundle, only: Callable[[str], bool]) -> Bundle | None:
        """None if no replica has just given it."""
        holders = [client for client, has in (await self._merge(Marks())).items() if bundle in has]
        async with self._turn(bundle):
            for client in random.sample(holders, len(holders)):
                try:
                    return await transfer.download_part(client, bundle, self._shelf, only)
                except PASSING as error:
                    raise_if_unwritable(error)
                    log.info("fetching a part of %s: %s", bundle.name, error)
        return None

    async def _last_holders(self, bundle: Bundle) -> list[Client]:
        """Ask every replica. One that does not answer may have the last copy, and is waited for.

        There are none either if the bundle could be mended from their damaged copies.
        """
        holders, absent = [], []
        remnants: list[tuple[Client, Remnant]] = []
        for client in self._replicas.clients:
            try:
                holdings = await client.call(MERGE, Marks(), CALL_S)
                if not self._marks.contradicts(holdings.marks):
                    self._hear(holdings.marks)
                if bundle in holdings.bundles:
                    holders.append(client)
                elif not holders:
                    with suppress(Refused):  # by an earlier release
                        found = await client.call(REMNANTS, bundle, INSTALL_S)
                        remnants += [(client, each) for each in found]
            except PASSING:
                absent.append(client.address)
        what = f"{bundle.kind} {bundle.number}"
        try:
            if not holders and await transfer.mend(remnants, bundle, self._shelf):
                log.warning("%s was put together from its damaged copies", what)
                return []
        except PASSING as error:
            raise_if_unwritable(error)
            log.info("mending %s: %s", bundle.name, error)
            return []
        if not holders and not absent:
            raise Lost(
                f"no replica has a sound copy of {what}; damaged ones are in store/{DAMAGED}"
            )
        if not holders:
            log.error("only %s can still have a sound copy of %s", " or ".join(absent), what)
            await asyncio.sleep(CALL_S)
        return holders
