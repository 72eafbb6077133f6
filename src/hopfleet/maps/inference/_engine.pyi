"""A flat position is a pair's number times WIDTH, plus a column. Numbers are int64 unless named."""

from collections.abc import Callable
from typing import Self, TypeAlias

from hopfleet.core.arrays import Array

WIDTH: int
END: int
SILENT: int
UNKNOWN: int
REACH: int
VETO: int
SURE_WIDTH: int
ROUTER: int
NEAR: int
FAR: int
BARRED: int
BEFORE: int
AFTER: int
NOT_CROSSING: int
NO_WAY_ROUND: int
SEEN_WAY_ROUND: int

# From a table, a name and whether it holds keys: an array, and perhaps its `CheckedColumn.guard`.
_Source: TypeAlias = Callable[[str, str, int], tuple[object, ...]]
_Pairs: TypeAlias = tuple[Array, Array, bool]
_Outputs: TypeAlias = tuple[bytearray, ...]

class Roles:
    def __new__(cls, source: _Source, addresses: int, /) -> Self: ...

class Engine:
    def __new__(
        cls, source: _Source, most_ids: int, turns_back: Callable[[int, int, int], bool], /
    ) -> Self: ...
    def spines(self, pairs: _Pairs, is_masked: bool, /) -> _Outputs:
        """Cells as int32, and the pairs that have a trace of their own."""
    def graphs(self, pairs: _Pairs, /) -> _Outputs:
        """The fields of `widening.Graphs`."""
    def paths(self, pairs: _Pairs, is_published: bool, /) -> _Outputs:
        """Cells as int32, the measured positions, the keys (position, address) of branches, the
        doubted and the placed positions, and each hop's support."""
    def hops(self, pairs: _Pairs, /) -> _Outputs:
        """As int32, where each path's hops end. By hop: its number and evidence as uint8, and where
        its addresses end. Then those."""
    def json(self, pairs: _Pairs, offsets: Array, letters: Array, /) -> _Outputs:
        """As int32, where the text of each path's hops ends, and that text."""
    def parts(self, pairs: _Pairs, subject: Roles, /) -> _Outputs:
        """The keys (pair, part that it crosses)."""
    def seen(self, pairs: _Pairs, subject: Roles, /) -> _Outputs:
        """The pairs whose own replies show a part."""
    def ways_round(self, pairs: _Pairs, subject: Roles, /) -> _Outputs:
        """By pair: a verdict, its trees' flows across the subject, and its lowest part or NONE."""
