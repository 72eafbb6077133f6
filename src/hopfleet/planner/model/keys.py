"""The keys of the fleet's searches. Every shard holds millions, and a set takes 76 bytes each."""

from collections.abc import Iterable
from struct import Struct

_BUCKETS = 1 << 16
_pack = Struct("q").pack


class Keys:
    """A set of 64-bit hashes. One is no likelier to match across two others than to equal one."""

    def __init__(self) -> None:
        self._buckets = [b""] * _BUCKETS  # immutable, so that copies share them

    def __contains__(self, key: int) -> bool:
        return _pack(key) in self._buckets[key % _BUCKETS]

    def add(self, key: int) -> None:
        self.update((key,))

    def update(self, keys: Iterable[int]) -> None:
        buckets = self._buckets
        for key in keys:
            if (packed := _pack(key)) not in buckets[at := key % _BUCKETS]:
                buckets[at] += packed

    def discard(self, key: int) -> None:
        self._buckets[key % _BUCKETS] = self._buckets[key % _BUCKETS].replace(_pack(key), b"")

    def difference_update(self, keys: Iterable[int]) -> None:
        for key in keys:
            self.discard(key)

    def difference(self, keys: Iterable[int]) -> "Keys":
        other = Keys()
        other._buckets[:] = self._buckets
        other.difference_update(keys)
        return other

    def clear(self) -> None:
        self._buckets = [b""] * _BUCKETS
