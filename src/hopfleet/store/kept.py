"""The published maps on some replicas' disks, read with or without their fleet running."""

import threading
from collections.abc import Iterable
from functools import reduce
from operator import or_
from pathlib import Path

from hopfleet.store.disk import read_marks
from hopfleet.store.errors import Corrupt, NotKept
from hopfleet.store.marks import MAP, Bundle, Marks
from hopfleet.store.shelf import Shelf


class KeptMaps:
    """Writes nothing, so it can look at a backup. Every method blocks."""

    def __init__(self, directories: Iterable[Path]) -> None:
        self._shelves = {directory: Shelf(directory) for directory in directories}
        self._checking = threading.Lock()  # so that readers who come together share one check

    def versions(self) -> list[int]:
        """Oldest first."""
        return sorted(self._copies())

    def directory(self, version: int, *, checked: bool = True) -> Path:
        """A copy. The first check of one reads all of it."""
        copies = self._copies().get(version)
        if not copies:
            raise NotKept(f"map {version} is not published, or no longer kept")
        for shelf, bundle in copies:
            with self._checking:
                if not checked or shelf.sound_index(bundle):
                    return shelf.content(bundle)
        raise Corrupt(f"every copy of map {version} is damaged")

    def _copies(self) -> dict[int, list[tuple[Shelf, Bundle]]]:
        marks = reduce(or_, map(read_marks, self._shelves), Marks())
        copies: dict[int, list[tuple[Shelf, Bundle]]] = {}
        for shelf in self._shelves.values():
            for bundle in shelf.bundles():
                if bundle.kind == MAP and marks.maps.get(bundle.number) == bundle.digest:
                    copies.setdefault(bundle.number, []).append((shelf, bundle))
        return copies
