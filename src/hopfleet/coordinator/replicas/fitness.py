"""Whether a replica can do a role's work, and whether another would do it better.

A role lease needs only the control store. The work also needs a disk that takes writes, a majority
of the result store, and callers who get through in time. Replicas tell each other how they fare
through the control store, which is the one thing that every holder reaches.
"""

import asyncio
import logging
import secrets
import shutil
import time
from collections import Counter
from contextlib import suppress
from pathlib import Path
from typing import NamedTuple, NoReturn

from hopfleet.control.store import ControlStore
from hopfleet.coordinator import calls
from hopfleet.coordinator.detours import REACH_S, reaches
from hopfleet.coordinator.disks import FULL, try_writing
from hopfleet.coordinator.view import View
from hopfleet.core.probes import MAX_DOUBT_S
from hopfleet.net import Client, RpcError, Unavailable
from hopfleet.store.server import ROOM_BYTES
from hopfleet.store.transfer import together

CHECK_S = 1.0  # between checks
ANSWER_S = 2 * REACH_S
FAR_S = 0.8 * MAX_DOUBT_S  # a round trip that leaves agents too little for their own
PULSE_S = 0.1
PATIENCE = 3  # checks in a row, before a flaw or a silence counts

FITNESS = "fitness/"
_CRAMPED = "its disk is nearly full"
_HANGS = "its disk does not answer"
_STALLS = "its machine keeps stalling"
_FIT, _SLOW, _UNFIT = b"fit ", b"slow ", b"unfit "
_ABLE = _FIT, _SLOW  # one that only stalls still gets the work done

log = logging.getLogger(__name__)


class _Trial(NamedTuple):
    flaw: str | None = None
    is_full: bool = False


class DiskCheck:
    """One trial at a time, or a disk that hangs would take up every thread."""

    def __init__(self, directory: Path) -> None:
        self._directory = directory
        self._trial: asyncio.Task[_Trial] | None = None

    async def check(self) -> _Trial:
        if self._trial is None or self._trial.done():
            self._trial = asyncio.create_task(asyncio.to_thread(_try_disk, self._directory))
        await asyncio.wait([self._trial], timeout=ANSWER_S)
        return self._trial.result() if self._trial.done() else _Trial(_HANGS)


class Fitness:
    def __init__(self, view: View) -> None:
        self.flaw: str | None = None
        self.has_bad_disk = self.has_full_disk = False
        self._view, self._me = view, view.config.replica(view.replica)
        others = (each for each in view.config.replicas if each != self._me)
        self._peers = {each.name: Client(view.network, each.address) for each in others}
        self._disk = DiskCheck(view.config.store_dir(self._me.name))
        self._stalled_s = 0.0  # since the last check
        self._stalls: str | None = None
        self._words: dict[str, bytes] = {}  # each peer's last
        self._is_only_slow = False
        self._fit_for: Counter[str] = Counter()  # checks in a row with a new word that it is fit
        self._able_for: Counter[str] = Counter()  # or at least able
        self._unreached: Counter[str] = Counter()  # checks in a row with a new word, but no answer
        self._silent: Counter[str] = Counter()  # checks since its last new word

    @property
    def stands_aside(self) -> bool:
        """Only for another's sake, so that a fleet with only full disks ends with their error."""
        better = self._fit_for if self._is_only_slow else self._able_for
        return self.flaw is not None and any(n >= PATIENCE for n in better.values())

    @property
    def is_too_far(self) -> bool:
        """Then agents should not come by way of it either."""
        return self.stands_aside and bool(self._stalls or self._check_distance())

    @property
    def cut_from(self) -> list[str]:
        return [name for name, checks in sorted(self._unreached.items()) if checks >= PATIENCE]

    async def run(self) -> None:
        await together([self._keep_checking(), self._feel_stalls()])

    async def _feel_stalls(self) -> NoReturn:
        """Pauses too short for a takeover. Time that this process spends working is no pause."""
        clock = asyncio.get_running_loop().time
        while True:
            began, worked = clock(), time.process_time()
            await asyncio.sleep(PULSE_S)
            if (lost_s := clock() - began - PULSE_S - (time.process_time() - worked)) > FAR_S:
                self._stalled_s += lost_s

    async def _keep_checking(self) -> NoReturn:
        clock = asyncio.get_running_loop().time
        failed, hindered, checked_at = 0, 0, clock()
        while True:
            disk, store, callers, reached = await asyncio.gather(
                self._check_disk(),
                self._check_store(),
                self._check_callers(),
                asyncio.gather(*map(reaches, self._peers.values())),
            )
            self._stalls = _STALLS if 2 * self._stalled_s > clock() - checked_at else None
            self._stalled_s, checked_at = 0.0, clock()
            # A stall can fail a single check of the others, so only a lasting failure counts.
            hindrance = store or callers or self._check_distance()
            hindered = hindered + 1 if hindrance else 0
            flaw = disk or self._stalls or hindrance
            self._is_only_slow = flaw == _STALLS and hindered < PATIENCE
            failed = failed + 1 if flaw else 0
            if failed == PATIENCE:
                log.warning(
                    "%s leaves its work to any replica that can do it: %s", self._me.name, flaw
                )
            self.flaw = flaw if failed >= PATIENCE else None
            self.has_bad_disk = bool(self.flaw and disk) and disk != _CRAMPED
            with suppress(Unavailable):
                word = _SLOW if self._is_only_slow else _UNFIT if flaw else _FIT
                word += secrets.token_hex(4).encode()
                await self._view.control.swap({}, {FITNESS + self._me.name: word})
            await self._hear(dict(zip(self._peers, reached, strict=True)))
            await asyncio.sleep(CHECK_S)

    async def _hear(self, reached: dict[str, bool]) -> None:
        words = self._words
        with suppress(Unavailable):
            words = await self._view.control.get_all(FITNESS)
        for name in self._peers:
            word = words.get(FITNESS + name, b"")
            if word != self._words.get(FITNESS + name, b""):
                self._silent[name] = 0
                self._fit_for[name] = self._fit_for[name] + 1 if word.startswith(_FIT) else 0
                self._able_for[name] = self._able_for[name] + 1 if word.startswith(_ABLE) else 0
                self._unreached[name] += 1
            else:
                self._silent[name] += 1
            # Its checks may be as slow as their timeouts allow, while ours are quick.
            if self._silent[name] * CHECK_S > PATIENCE * ANSWER_S:
                self._fit_for[name] = self._able_for[name] = self._unreached[name] = 0
            if reached[name]:
                self._unreached[name] = 0
        self._words = words

    def _check_distance(self) -> str | None:
        near = 1 + sum((peer.round_trip_s or 0.0) <= FAR_S for peer in self._peers.values())
        if 2 * near > 1 + len(self._peers):
            return None
        return f"most replicas are over {1000 * FAR_S:g} ms away from it"

    async def _check_disk(self) -> str | None:
        flaw, self.has_full_disk = await self._disk.check()
        return flaw

    async def _check_store(self) -> str | None:
        try:
            await asyncio.wait_for(self._view.store.highest(), ANSWER_S)
        except TimeoutError:
            return "no majority of the result store answers it"
        return None

    async def _check_callers(self) -> str | None:
        async def gets_through(peer: Client) -> bool:
            try:
                return await peer.call(calls.REACHES, self._me.address, ANSWER_S)
            except Unavailable:
                return False
            except RpcError:  # an earlier release cannot tell
                return True

        callers = 1 + sum(await asyncio.gather(*map(gets_through, self._peers.values())))
        return None if 2 * callers > 1 + len(self._peers) else "most replicas cannot reach it"


class Lag:
    """How often another replica has said that it is fit, or able, since this one last did.

    For a shard or keeper, whose replica may hang too hard to end it.
    """

    def __init__(self, replica: str) -> None:
        self._ours = FITNESS + replica
        self._words: dict[str, bytes] = {}
        self._since = {grade: Counter[str]() for grade in ((_FIT,), _ABLE)}

    async def read(self, control: ControlStore) -> int:
        before, self._words = self._words, await control.get_all(FITNESS)
        new = {key: word for key, word in self._words.items() if word != before.get(key)}
        for grade, since in self._since.items():
            since.update(said := [key for key, word in new.items() if word.startswith(grade)])
            if self._ours in said:
                since.clear()
        return max((n for since in self._since.values() for n in since.values()), default=0)


def _try_disk(directory: Path) -> _Trial:
    if error := try_writing(directory, durably=True):
        return _Trial(f"its disk takes no writes ({error.strerror})", error.errno in FULL)
    with suppress(OSError):
        if shutil.disk_usage(directory).free < ROOM_BYTES:
            return _Trial(_CRAMPED)
    return _Trial()
