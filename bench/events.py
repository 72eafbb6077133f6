"""The model test's random changes on real processes, while these are killed, frozen and wiped.

python -m bench.events DIR --seed 1
Each change must be one event, and the same at the API, in the stream and at a webhook that
refuses one post in five. It takes about half an hour.
"""

import argparse
import json
import sys
import time
from contextlib import ExitStack, suppress
from pathlib import Path
from random import Random

from hopfleet.client import Client
from hopfleet.core.errors import HopfleetError
from hopfleet.core.events import Event
from hopfleet.events.log import Query
from hopfleet.lab.faults import Injector
from hopfleet.net import free_addresses
from tests.faults.test_events import collected, plain, streamed
from tests.fleet.conftest import Site
from tests.monitor import test_model as model
from tests.monitor.scenes import Sketch
from tests.support.events import receiving

AT_ONCE = 40  # tries for a change in each step
STORM_S = 60  # of faults after each change. It then lasts until a monitor has had its time
ORDERED = 0.1  # the chance of a round or a pause, in each step of a storm
REFUSED = 0.2  # of the posts


class Fleet:
    """`hopfleet map --stay`, in the place of a `Watch` and its world."""

    def __init__(self, site: Site, api: str, webhook: str, random: Random) -> None:
        self._site, self._random, self._monitors = site, random, 0
        self.world, self.change, self.has_round = self, site.emulator.change, False
        self.state, self.client, self.events = (
            site.directory / "state",
            Client([api]),
            list[Event](),
        )
        files = "--targets=targets.csv", "--vantages=vantages.csv", "--state=state", "--out=map"
        options = "--stay", "--shards=1", f"--api={api}", f"--webhook={webhook}"
        self.process = site.start("map", *files, *options)

    @property
    def now(self) -> float:
        return time.time()

    def run(self, seconds: float) -> None:
        time.sleep(seconds)
        with suppress(HopfleetError):  # during a failover
            self.has_round = self.client.status().round is not None

    def is_interrupted(self, is_due: bool) -> bool:
        """By a pause, or by a new monitor."""
        if is_paused := is_due and (self.has_round or self._random.random() < 0.5):
            self._order("pause")
            time.sleep(self._random.uniform(10, 60))
        if is_due:
            self._order("resume" if is_paused else "start")
        before = self._monitors
        self._monitors = (self.state / "fleet.log").read_text().count("monitoring map")
        return is_paused or self._monitors != before

    def _order(self, action: str) -> None:
        def obeys() -> bool:
            command = self._site.start("round", action, "--state=state")
            return command.wait() == 0 or (action == "start" and bool(self.client.status().round))

        self._site.eventually(obeys)


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("directory", type=Path, help="a new one, for the fleet's state and log")
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--changes", type=int, default=100)
    parser.add_argument("--every", type=float, default=15, help="seconds between faults")
    options = parser.parse_args()
    random, refusals = Random(options.seed), Random(options.seed)
    drawing, shapes = model.draw(random, is_wide=True)
    subjects = list(model.subjects_of(sketch := Sketch(drawing), shapes))
    options.directory.mkdir(parents=True)
    with ExitStack() as stack, ExitStack() as striking:
        hook = stack.enter_context(receiving(lambda _: 503 if refusals.random() < REFUSED else 200))
        site, (api,) = Site(options.directory.resolve(), stack, sketch.network), free_addresses(1)
        fleet = Fleet(site, api, hook.url, random)
        site.eventually(lambda: fleet.client.event_page(Query()).monitoring)
        stream = collected(streamed([api]))
        injectors, storm = list[Injector](), None

        def is_interrupted(_: bool) -> bool:
            nonlocal storm
            changed_at = max((each.log[-1].at_s for each in subjects if each.log), default=0)
            if fleet.now > changed_at + STORM_S:
                storm = striking.close()
            elif not storm:
                seed = random.getrandbits(32)
                injectors.append(Injector(fleet.state, fleet.process.pid, seed, options.every))
                storm = striking.enter_context(injectors[-1])
            return fleet.is_interrupted(bool(storm) and random.random() < ORDERED)

        model.make_changes(fleet, subjects, random, options.changes, is_interrupted, AT_ONCE)
        fleet.events = list(fleet.client.events())
    faults, listed = list(model.faults(sketch, fleet, subjects)), list(plain(fleet.events))
    posts = {headers["webhook-id"]: json.loads(body) for headers, body in hook.taken}
    for name, events in ("stream", stream), ("webhook", posts.values()):
        if [each | {"text": ""} for each in events] != [each | {"text": ""} for each in listed]:
            faults.append(f"the {name} has other events than the API")
    struck = [str(fault) for each in injectors for fault in each.faults]
    print(f"{len(struck)} faults:", ", ".join(struck))
    print(f"{len(listed)} events; {len(hook.taken) - len(posts)} posts were taken twice")
    print(f"{len(faults)} wrong", *faults, sep="\n  ")
    return bool(faults)


if __name__ == "__main__":
    sys.exit(main())
