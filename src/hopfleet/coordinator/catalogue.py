"""The maps in the result store: their manifests, and which of them to keep."""

from collections.abc import Mapping

import msgspec

from hopfleet.maps.manifest import MANIFEST, Manifest
from hopfleet.store import NotKept, Store


class Catalogue:
    def __init__(self, store: Store) -> None:
        self._store = store
        self._last: Manifest | None = None  # a map never changes
        self._is_empty: dict[int, bool] = {}

    async def manifest(self, version: int) -> Manifest:
        if self._last is None or self._last.version != version:
            content = await self._store.map_file(version, MANIFEST)
            self._last = msgspec.json.decode(content, type=Manifest)
        return self._last

    async def latest(self) -> int:
        """The version that readers get as the latest, or 0."""
        versions = await self._versions()
        for version in reversed(versions):
            if not await self._check_empty(version):
                return version
        return max(versions, default=0)

    async def prune(self, round: int, keep_maps: int) -> None:
        """Let go of the batches before that round's, and of the maps not `worth_keeping`."""
        is_empty = {each: await self._check_empty(each) for each in await self._versions()}
        kept = worth_keeping(is_empty, keep_maps)
        await self._store.prune(round, min(kept, default=0), is_empty.keys() - kept)

    async def _versions(self) -> list[int]:
        return await self._store.versions((await self._store.highest()).version)

    async def _check_empty(self, version: int) -> bool:
        if version not in self._is_empty:
            try:
                self._is_empty[version] = (await self.manifest(version)).is_empty
            except (NotKept, msgspec.DecodeError):  # it may have been the latest
                self._is_empty[version] = False
        return self._is_empty[version]


def worth_keeping(is_empty: Mapping[int, bool], keep_maps: int) -> set[int]:
    """The last `keep_maps` good maps. The last empty ones fill up to one more than that, for as
    long as they are not older than a whole set of good ones."""
    good = sorted(version for version, empty in is_empty.items() if not empty)[-keep_maps:]
    first = good[0] if len(good) == keep_maps else 0
    empty = sorted(version for version, empty in is_empty.items() if empty and version > first)
    return {*good, *empty[len(good) - keep_maps - 1 :]}
