"""The probes that draw alias signals from one address."""

from collections.abc import Awaitable
from typing import Protocol

from hopfleet.aliases.counters import Reading
from hopfleet.core.addresses import Address, is_identity
from hopfleet.core.probes import MAX_HOP_LIMIT, PORT_UNREACHABLE, Method, Outcome, Result
from hopfleet.evidence.rules import way_back

MAX_UNSENT = 4  # missed slots or absent agents, before a probe is given up


class Prober(Protocol):
    """Sends alias probes under lease."""

    @property
    def now(self) -> float: ...

    def ask(
        self, method: Method, address: Address, vantage: int, hop_limit: int
    ) -> Awaitable[Result | None]:
        """None when the address is blocked or the vantage has no agent."""

    def sleep(self, seconds: float) -> Awaitable[None]: ...

    def vantage_for(self, address: Address) -> int:
        """One that has seen the address, and has an agent if any such does."""

    def save(self, result: Result, reading: Reading) -> None:
        """Put a fragment id on record, for the map's builder to check."""

    def suspect(self, address: Address, source: Address) -> None:
        """Tell the budget of a source that is the address's router or a firewall before it."""


class Retries:
    """Whether second tries pay. Many routers never give a signal, and loss looks the same."""

    SAMPLE = 16  # one in this many is tried again in any case
    WORTHWHILE = 0.005

    def __init__(self) -> None:
        self._failures = self._tried = 0
        self._paid = 1  # so that the first addresses, which are the hottest, all get one

    def allow(self) -> bool:
        self._failures += 1
        return self._paid >= self.WORTHWHILE * self._tried or self._failures % self.SAMPLE == 0

    def record(self, paid: bool) -> None:
        self._tried += 1
        self._paid += paid


async def _send(
    prober: Prober, method: Method, address: Address, vantage: int, hop_limit: int = MAX_HOP_LIMIT
) -> Result | None:
    for _ in range(MAX_UNSENT):
        result = await prober.ask(method, address, vantage, hop_limit)
        if result is None or result.outcome != Outcome.NOT_SENT:
            return result
    return None


async def error_source(prober: Prober, address: Address) -> Address | None:
    """Where the address's own Port Unreachable comes from. Other errors come from the way there."""
    vantage = prober.vantage_for(address)
    result = await _send(prober, Method.UDP, address, vantage)
    if result is None or (result.outcome, result.code) != (Outcome.UNREACHABLE, PORT_UNREACHABLE):
        return None
    source = result.responder
    if source is None or not is_identity(source):
        return None
    if source == address or await _has_arrived(prober, result, source, vantage):
        return source
    return None


async def _has_arrived(prober: Prober, refusal: Result, source: Address, vantage: int) -> bool:
    """Whether the probe was refused by its target, and not by a firewall in front of that.

    An Echo Reply must come from equally far. Without one, the refuser must not be on the way.
    """
    echo = await _send(prober, Method.ICMP, refusal.target, vantage)
    if echo and echo.responder:
        if echo.outcome != Outcome.REACHED:
            return False
        is_as_far = way_back(echo.reply_hop_limit) == way_back(refusal.reply_hop_limit)
        if not is_as_far:  # the two may have taken branches of different lengths
            prober.suspect(refusal.target, source)
        return is_as_far
    # Linux lowers the hop limit before it filters, so this one would expire at the firewall.
    if (short := MAX_HOP_LIMIT - refusal.quoted_hop_limit) <= 0:
        return True
    before = await _send(prober, Method.UDP, refusal.target, vantage, short)
    if before is None or before.outcome != Outcome.TIME_EXCEEDED:
        return False
    return before.responder != source


async def read_id(prober: Prober, address: Address, vantage: int) -> Reading | None:
    """The id of a fragmented Echo Reply."""
    asked = prober.now
    result = await _send(prober, Method.BIG_ECHO, address, vantage)
    if result is None or result.outcome != Outcome.REACHED or result.fragment_id is None:
        return None
    prober.save(result, reading := Reading(result.fragment_id, asked, prober.now))
    return reading


async def induce_id(prober: Prober, address: Address) -> tuple[int, Reading | None]:
    """Make the router fragment its replies to one vantage, and read an id from there."""
    for _ in range(MAX_UNSENT):
        vantage = prober.vantage_for(address)
        if await _send(prober, Method.TOO_BIG, address, vantage):
            return vantage, await read_id(prober, address, vantage)
    return vantage, None
