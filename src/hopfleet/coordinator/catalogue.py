"""The maps in the result store: their manifests, and which of them to keep."""

from collections.abc import Mapping
from contextlib import suppress
from enum import IntEnum

import msgspec

from hopfleet.mapfile.manifest import MANIFEST, Manifest
from hopfleet.store import NotKept, Store


class Worth(IntEnum):
    SIDE = -1
    EMPTY = 0  # an outage's
    BLANK = 1  # may be the latest, but traced nothing, as when it was cancelled at once
    CANCELLED = 2  # after it had traced something
    GOOD = 3


class Catalogue:
    def __init__(self, store: Store) -> None:
        self._store = store
        self._last: Manifest | None = None  # a map never changes
        self._worths: dict[int, Worth] = {}

    async def manifest(self, version: int) -> Manifest:
        if self._last is None or self._last.version != version:
            content = await self._store.map_file(version, MANIFEST)
            self._last = msgspec.json.decode(content, type=Manifest)
        return self._last

    async def latest(self) -> int:
        """The version that readers get as the latest, or 0."""
        versions = await self.versions()
        return await self._newest(versions, Worth.BLANK) or max(versions, default=0)

    async def model(self, latest: Manifest | None) -> int:
        """The map that a round learns from, or 0. One that traced nothing may lack the limits."""
        if latest is None or latest.traced:
            return latest.version if latest else 0
        earlier = await self._store.versions(latest.version)
        return await self._newest(earlier, Worth.CANCELLED) or latest.version

    async def baseline_before(self, version: int) -> int:
        """The last earlier map of a whole round, or 0."""
        for each in reversed(await self._store.versions(version)):
            with suppress(NotKept, msgspec.DecodeError):
                if each < version and (await self.manifest(each)).is_baseline:
                    return each
        return 0

    async def watched(self, latest: Manifest) -> Manifest:
        """That of the map which the monitor goes by."""
        earlier = 0 if latest.is_baseline else await self.baseline_before(latest.version)
        return await self.manifest(earlier) if earlier else latest

    async def prune(self, round: int, keep_maps: int, keep_hops: int | None = None) -> None:
        """Let go of the batches before that round's, and of the maps not `worth_keeping`. Maps
        older than the last `keep_hops` good ones lose their hop results."""
        worths = {each: await self._worth(each) for each in await self.versions()}
        kept = worth_keeping(worths, keep_maps)
        await self._store.prune(round, min(kept, default=0), worths.keys() - kept)
        good = [version for version, worth in worths.items() if worth >= Worth.CANCELLED]
        if keep_hops and len(good) > keep_hops:
            await self._store.prune_hops(good[-keep_hops])

    async def versions(self) -> list[int]:
        return await self._store.versions((await self._store.highest()).version)

    async def _newest(self, versions: list[int], least: Worth) -> int:
        for version in reversed(versions):
            if await self._worth(version) >= least:
                return version
        return 0

    async def _worth(self, version: int) -> Worth:
        if version not in self._worths:
            try:
                manifest = await self.manifest(version)
            except (NotKept, msgspec.DecodeError):  # it may have been the latest
                self._worths[version] = Worth.GOOD
            else:
                self._worths[version] = _worth_of(manifest)
        return self._worths[version]


def _worth_of(manifest: Manifest) -> Worth:
    if manifest.side:
        return Worth.SIDE
    if manifest.is_empty:
        return Worth.EMPTY
    if not manifest.traced:
        return Worth.BLANK
    return Worth.CANCELLED if manifest.cancelled else Worth.GOOD


def worth_keeping(worths: Mapping[int, Worth], keep_maps: int) -> set[int]:
    """The last `keep_maps` good maps, and the latest. The last blank ones fill up to `keep_maps`,
    and the last empty ones to one more, unless they are older than all of a full set.

    Cancelled ones count as good. But they never oust the last whole map before the latest, which
    the monitor and `diff` go by. Side maps oust only each other, past `keep_maps` of their own.
    """
    whole, cancelled, blank, empty, side = (
        sorted((version for version in worths if worths[version] is worth), reverse=True)
        for worth in sorted(Worth, reverse=True)
    )
    latest = sorted(whole + cancelled + blank)[-1:]
    baseline = [each for each in whole if each not in latest][:1]
    ranked = dict.fromkeys(baseline + sorted(whole + cancelled, reverse=True) + blank)
    kept = {*[*ranked][:keep_maps], *latest}
    first = min(kept) if len(kept) >= keep_maps else 0
    empty, side = ([each for each in some if each > first] for some in (empty, side))
    return kept.union(empty[: keep_maps + 1 - len(kept)], side[:keep_maps])
