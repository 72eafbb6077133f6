"""One line on standard error that follows a round."""

import sys
import time
from contextlib import suppress
from typing import TYPE_CHECKING, NoReturn

from hopfleet.core.errors import HopfleetError
from hopfleet.core.status import FleetStatus

if TYPE_CHECKING:
    from hopfleet.coordinator.config import Config

REDRAWN_S = 1.0
LOGGED_S = 10.0  # between lines, when nobody is watching a terminal

_ERASE = "\x1b[K"  # from the cursor to the end of the line


class ProgressLine:
    def __init__(self) -> None:
        self._terminal = sys.stderr.isatty()
        self._page: str | None = None
        self._due = 0.0

    def show(self, page: str | None, status: FleetStatus) -> None:
        if page != self._page:
            self._page = page
            print(f"Watch the round at {page}", file=sys.stderr)
        round = status.round
        if not (round and round.targets) or (not self._terminal and status.time < self._due):
            return
        self._due = status.time + LOGGED_S
        alive = sum(agent.alive for agent in status.agents)
        line = (
            f"{status.time - round.started:5.0f} s {round.progress:4.0%} "
            f"{round.probes:11,} probes {round.probes_per_s:7,.0f} a second  "
            f"{alive} of {len(status.agents)} agents  {round.remark or round.phase}"
        )
        print(line, end=f"{_ERASE}\r" if self._terminal else "\n", file=sys.stderr)

    def say(self, text: str) -> None:
        self.erase()
        print(text, file=sys.stderr)

    def erase(self) -> None:
        if self._terminal:
            print(end=_ERASE, file=sys.stderr, flush=True)

    def follow(self, config: "Config") -> NoReturn:
        from hopfleet.api.access import api_url
        from hopfleet.coordinator import calls
        from hopfleet.coordinator.operator import Operator

        fleet = Operator(config.addresses, config.credentials)
        page = next((api_url(each.api) for each in config.replicas if each.api), None)
        while True:
            with suppress(HopfleetError):
                self.show(page, fleet.ask(calls.FLEET_STATUS, None))
            time.sleep(REDRAWN_S)
