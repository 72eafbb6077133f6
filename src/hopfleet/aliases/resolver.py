"""Confirmed aliases, found by probing."""

from collections.abc import Awaitable, Callable
from typing import Protocol, TypeAlias

from hopfleet.core.addresses import Address
from hopfleet.core.probes import Method, Result
from hopfleet.core.tasks import Tasks

Emit: TypeAlias = Callable[[Address, int, Address | None], None]


class Prober(Protocol):
    """Sends alias probes under lease."""

    @property
    def now(self) -> float: ...

    def ask(
        self, method: Method, address: Address, vantage: int | None = None
    ) -> Awaitable[Result | None]:
        """None when the address is blocked or the vantage has no agent."""

    def vantage_for(self, address: Address) -> int: ...

    def sleep(self, seconds: float) -> Awaitable[None]: ...


class Resolver:
    def __init__(self, tasks: Tasks, prober: Prober, emit: Emit) -> None: ...

    def add(self, address: Address, heat: float) -> None: ...

    def restore(self, address: Address, signals: int, alias: Address | None) -> None: ...

    def hint(self, a: Address, b: Address) -> None: ...

    @property
    def idle(self) -> bool:
        return True
