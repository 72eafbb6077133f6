"""Where tight routers have been met. They have no room for surprises, so every probe that goes
there is booked at them, unless its responder is known."""

from collections import Counter
from collections.abc import Hashable

from hopfleet.budget.ledger import Ledger
from hopfleet.budget.odds import Footprint
from hopfleet.core.addresses import Address

PRIOR_TRIALS = 4


class Haunts:
    def __init__(self, ledger: Ledger) -> None:
        self._ledger = ledger
        self._met: dict[Hashable, Counter[Address]] = {}
        self._trials: Counter[Hashable] = Counter()

    def __bool__(self) -> bool:
        return bool(self._met)

    def footprint(self, place: Hashable) -> Footprint:
        if (met := self._met.get(place)) is None:
            return []
        trials = self._trials[place] + PRIOR_TRIALS
        return [(self._ledger.account(router), times / trials) for router, times in met.items()]

    def settle(self, place: Hashable, responder: Address | None, foreseen: bool) -> None:
        """`foreseen` says that the probe was booked at its responder for better reasons."""
        if place in self._met:
            self._trials[place] += 1
        if responder and not foreseen and self._ledger.is_tight(self._ledger.account(responder)):
            self._met.setdefault(place, Counter())[self._ledger.identity(responder)] += 1
