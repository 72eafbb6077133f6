"""Budget identities: the addresses that may be one router."""

from collections.abc import Iterable

from hopfleet.core.addresses import Address
from hopfleet.core.job import Router


class Identities:
    def __init__(self, inventory: Iterable[Router] = ()) -> None:
        self._changed = {a: router.addresses[0] for router in inventory for a in router.addresses[1:]}

    def add_step(self, near: Address, far: Address) -> None:
        """Two routers answered at adjacent hops of one flow."""

    def add_siblings(self, a: Address, b: Address, terminal: bool) -> None:
        """A row of the `siblings` findings."""

    def add_signals(self, address: Address, signals: int, alias: Address | None) -> None:
        """A row of the `aliases` findings."""

    @property
    def settled(self) -> bool:
        """No evidence is waiting for `resolve`."""
        return True

    def resolve(self) -> dict[Address, Address]:
        """The addresses whose identity changed since the last call, and their representatives."""
        changed, self._changed = self._changed, {}
        return changed
