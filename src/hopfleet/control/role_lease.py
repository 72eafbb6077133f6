"""Epoch-fenced ownership of a named role, resting on monotonic clocks alone.

Routers check no fencing token, so two holders' authority must never overlap in real time. A
holder counts its term from when it *asked* to renew. A successor counts the same term, plus
drift, from when it *saw* that renewal, and takes over only if the record is still unchanged.
This breaks if one clock runs more than MAX_DRIFT faster than another, or stops while its process
can later go on, as on a suspended machine.

A successor that is slow to start may claim `early`, while that term still runs. Its authority then
begins with the first renewal that it asks for after the term.

A holder that is too busy to renew loses its authority on time. But whoever sees it working can
`vouch` for it, which only makes successors wait.

    vacancy = await wait_for_vacancy(store, "shard-3")
    if role lease := await claim(store, vacancy, address):
        await role lease.keep()  # beside the work, which reads `role_lease.authority_until`
"""

import asyncio
import math
import secrets
from collections.abc import Callable, Sequence
from contextlib import suppress
from typing import NoReturn

import msgspec

from hopfleet.control.store import ControlStore, Values
from hopfleet.core.errors import HopfleetError
from hopfleet.net import Unavailable

TERM_S = 4.0
RENEW_S = 0.5
WATCH_S = 0.1
RETRY_S = 0.1
MAX_DRIFT = 0.01  # between two clocks; quartz and NTP's slewing stay under 0.001
# No more of the time between two reads counts as the holder's silence, so that the holder gets
# a chance to renew after the store's own outage.
MAX_BLIND_S = 0.5
# Each renewal says how much silence allows an early claim: this many of the holder's longest recent
# gaps, so that one which is starting up or overloaded gets its whole term.
LEAST_PATIENCE_S, PATIENT_GAPS, GAP_FADE = 2.0, 3, 0.95
LOOK_S, OVERDUE_S = 0.3, 0.55  # a voucher's; the latter since it first saw the last renewal
VOUCHED_S = 30.0  # without a renewal. That is about what a successor needs at full size

_VOUCHED = b"vouched"
_PREFIX = "tenure/"
ERA_KEY = _PREFIX + "era"  # changes whenever the store may have forgotten writes


class RoleLeaseLost(HopfleetError):
    """The role was released, or another process may hold it."""


class Holder(msgspec.Struct, frozen=True):
    """A role's record. It stays the same for a whole role lease; renewals change another key."""

    epoch: int
    payload: str  # the holder's own, such as its address
    term_s: float
    nonce: str  # tells apart claims that are otherwise equal
    released: bool = False  # then `term_s` is how long its grants still lived
    era: bytes | None = None  # of the release


class Vacancy(msgspec.Struct, frozen=True):
    """Proof that a role was free, for any process on this machine. Void once the role changes."""

    role: str
    epoch: int  # the highest seen
    seen: dict[str, bytes | None]
    free_at: float  # on the event loop's clock: when earlier holders' authority is surely over


class RoleLease:
    """A held role. Any thread may read its public attributes."""

    def __init__(self, store: ControlStore, vacancy: Vacancy, holder: Holder) -> None:
        self.role = role = vacancy.role
        self.epoch = holder.epoch
        self.authority_until = -math.inf  # on the event loop's clock; grant nothing past it
        self.held_until = -math.inf  # the same, but also while an earlier term runs out
        self.lost = False
        self._store = store
        self._holder = holder
        self._fence = {
            holder_key(role): msgspec.json.encode(holder),
            ERA_KEY: vacancy.seen[ERA_KEY],
        }
        self._free_at = vacancy.free_at
        self._beats = 0
        self._asked_at, self._gap_s = math.inf, holder.term_s / 2

    async def keep(self) -> None:
        """Renew until the role lease is lost. Authority that lapsed returns if nobody took over."""
        with suppress(RoleLeaseLost):
            while True:
                try:
                    await self._renew()
                except Unavailable:
                    await asyncio.sleep(RETRY_S)
                else:
                    left_s = self._free_at - asyncio.get_running_loop().time()
                    is_waiting = self.authority_until < self.held_until
                    await asyncio.sleep(min(left_s, RENEW_S) if is_waiting else RENEW_S)

    async def swap(self, expect: Values, write: Values) -> bool:
        """The store's `swap`, but it raises TenureLost and writes nothing after a takeover."""
        while not self.lost:
            fence = dict(self._fence)
            if await self._store.swap({**expect, **fence}, write):
                return True
            await self._check_fence()
            if fence == self._fence and not self.lost:
                return False
        raise RoleLeaseLost(f"{self.role} is no longer held in epoch {self.epoch}")

    async def release(self, live_until: float) -> None:
        """Give the role up. The successor waits until `live_until`, when the last grant ends.

        If the store cannot be reached, the successor waits out the term instead.
        """
        left_s = max(0.0, max(live_until, self._free_at) - asyncio.get_running_loop().time())
        self._lose()
        released = msgspec.structs.replace(
            self._holder, term_s=left_s, released=True, era=self._fence[ERA_KEY]
        )
        with suppress(Unavailable):
            write = {holder_key(self.role): msgspec.json.encode(released)}
            await self._store.swap(self._fence, write)

    async def _renew(self) -> None:
        asked = asyncio.get_running_loop().time()
        self._beats += 1
        gap_s = min(max(asked - self._asked_at, GAP_FADE * self._gap_s), self._holder.term_s / 2)
        beat = f"{self.epoch}.{self._beats} {max(PATIENT_GAPS * gap_s, LEAST_PATIENCE_S):.1f}"
        await self.swap({}, {_beat_key(self.role): beat.encode()})
        self._asked_at, self._gap_s = asked, gap_s
        if not self.lost:
            self.held_until = asked + self._holder.term_s
            # An earlier renewal would not do: the store may since have forgotten the claim, and
            # let the last holder go on.
            if asked >= self._free_at:
                self.authority_until = self.held_until

    async def _check_fence(self) -> None:
        key = holder_key(self.role)
        now = await self._store.get_all((key, ERA_KEY))
        if now.get(key) != self._fence[key]:
            self._lose()
        elif now.get(ERA_KEY) != self._fence[ERA_KEY]:
            # The store may have forgotten a successor. Only unbroken authority rules one out.
            if asyncio.get_running_loop().time() < self.authority_until:
                self._fence[ERA_KEY] = now.get(ERA_KEY)
            else:
                self._lose()

    def _lose(self) -> None:
        self.lost = True
        self.authority_until = self.held_until = -math.inf


async def holders(store: ControlStore) -> dict[str, Holder]:
    """By role, everyone who has claimed and not released. Some may be dead."""
    prefix = holder_key("")
    records = await store.get_all(prefix)
    found = {key.removeprefix(prefix): _decode(value) for key, value in records.items()}
    return {role: holder for role, holder in found.items() if not holder.released}


async def wait_for_vacancy(
    store: ControlStore, role: str, term_s: float = TERM_S, *, early: bool = False
) -> Vacancy:
    """Return once no earlier holder has authority or live grants. Outlasts outages.

    `term_s` is the term assumed of a holder whom the store may have forgotten. With `early`,
    return as soon as a holder seems to have failed.
    """
    loop = asyncio.get_running_loop()
    keys = holder_key(role), _beat_key(role), ERA_KEY
    seen: dict[str, bytes | None] = {}
    epoch, silent_s, last_read, was_blind = 0, 0.0, 0.0, False
    while True:
        with suppress(Unavailable):
            records = await store.get_all(keys)
            now = loop.time()
            before, seen = seen, {key: records.get(key) for key in keys}
            silent_s = silent_s + min(now - last_read, MAX_BLIND_S) if seen == before else 0.0
            was_blind = seen == before and (was_blind or now - last_read > MAX_BLIND_S)
            last_read = now
            record = seen[holder_key(role)]
            holder = _decode(record) if record else Holder(0, "", 0.0, "", released=True)
            epoch = max(epoch, holder.epoch)
            trusted = not holder.released or holder.era == seen[ERA_KEY]
            wait_s = holder.term_s if trusted else max(holder.term_s, term_s)
            left_s = wait_s * (1 + MAX_DRIFT) - silent_s
            may_hurry = early and not (holder.released or was_blind)
            if left_s <= 0 or (may_hurry and silent_s >= _patience_s(seen[_beat_key(role)])):
                return Vacancy(role, epoch, seen, now + left_s)
        await asyncio.sleep(WATCH_S)


async def claim(
    store: ControlStore,
    vacancy: Vacancy,
    payload: str = "",
    *,
    floor: int = 0,
    term_s: float = TERM_S,
) -> RoleLease | None:
    """Take the role, unless it has changed since the vacancy was seen. Outlasts outages.

    The epoch is above `floor` too. Pass the highest that the replicas remember, and epochs
    keep rising even if the store has lost its file.
    """
    holder = Holder(max(vacancy.epoch, floor) + 1, payload, term_s, secrets.token_hex(8))
    role_lease = RoleLease(store, vacancy, holder)
    while True:
        try:
            await store.swap(vacancy.seen, {holder_key(vacancy.role): msgspec.json.encode(holder)})
            # This also settles whether an earlier, unanswered try succeeded.
            await role_lease._renew()
        except Unavailable:
            await asyncio.sleep(RETRY_S)
        except RoleLeaseLost:
            return None
        else:
            return role_lease


async def vouch(
    store: ControlStore,
    roles: Sequence[str],
    is_own: Callable[[Holder], bool],
    is_working: Callable[[], bool],
) -> NoReturn:
    """Keep successors off those of the roles that one process holds, while it works and is late to
    renew. Its own thread cannot see to that: it needs the interpreter's lock, and a core."""
    clock = asyncio.get_running_loop().time
    renewals: dict[str, tuple[bytes | None, float]] = {}  # the last of each, and when it was seen

    async def look(role: str) -> None:
        keys = holder_key(role), _beat_key(role), ERA_KEY
        records = await store.get_all(keys)
        record, beat, _ = (seen := {key: records.get(key) for key in keys}).values()
        if not record or (holder := _decode(record)).released or not is_own(holder):
            return
        last, seen_at = renewals.setdefault(role, (beat, clock()))
        if beat != last and not (beat or b"").startswith(_VOUCHED):
            renewals[role] = beat, clock()
        elif OVERDUE_S < clock() - seen_at < VOUCHED_S:
            word = _VOUCHED + f".{secrets.token_hex(4)} {PATIENT_GAPS * holder.term_s}".encode()
            await store.swap(seen, {_beat_key(role): word})

    while True:
        await asyncio.sleep(LOOK_S)
        for role in roles if is_working() else ():
            with suppress(Unavailable):
                await look(role)


def holder_key(role: str) -> str:
    return f"{_PREFIX}holder/{role}"


def _beat_key(role: str) -> str:
    return f"{_PREFIX}beat/{role}"


def _patience_s(beat: bytes | None) -> float:
    return float((beat or b"").partition(b" ")[2] or math.inf)


def _decode(record: bytes) -> Holder:
    return msgspec.json.decode(record, type=Holder)
