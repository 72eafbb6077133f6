"""One block's ends as they stand: saved, and handed on."""

from collections.abc import Callable

from hopfleet.evidence.ends import Basis, End, Verdict
from hopfleet.planner.last_hops.asker import Context


class BlockEnds:
    def __init__(self, context: Context, on_end: Callable[[int, End], None]) -> None:
        self._context, self._on_end = context, on_end
        self.ends: dict[int, End] = {}
        self._unsettled: list[int] = []  # to be noted so with the first end

    def begin(self, prefixes: list[int]) -> None:
        self._unsettled = prefixes.copy()

    def save(self, prefix: int, verdict: Verdict) -> None:
        note, end = self._context.prober.note, verdict.end
        if self._unsettled:
            note("settled", self._unsettled, False)
            self._unsettled = []
        if self.ends.get(prefix) != end or verdict.basis is Basis.AMBIGUOUS:
            note("ends", prefix, *verdict.row())
            self.take_over(prefix, end)

    def take_over(self, prefix: int, end: End) -> None:
        """One that is saved already."""
        if self.ends.get(prefix) != end:
            self.ends[prefix] = end
            self._context.hearing.take_end(prefix, end, self._context.ends.get(prefix))
            self._context.ends[prefix] = end
            self._on_end(prefix, end)
