"""Fails the busiest core link under a fleet that monitors, mends it, and awaits both events."""

import time
from collections.abc import Callable
from contextlib import suppress

import msgspec

from hopfleet.client import Client, Unavailable
from hopfleet.core.errors import InputError
from hopfleet.core.events import Event
from hopfleet.events.render import in_full
from hopfleet.lab.audit.events import score_events
from hopfleet.lab.emulator import Change, Kind, Network
from hopfleet.lab.emulator.control import Hosts

LIMIT_S = 120.0  # from a change to its event
POLL_S = 0.2


class Drill(msgspec.Struct):
    link: int
    delays_s: dict[str, float] = {}  # by kind: until the API named the link by its right ends
    events: list[Event] = []
    false_events: int = 0
    overruns: int = 0  # of routers, meanwhile

    def failures(self) -> list[str]:
        missed = [kind for kind in (Kind.LINK_DOWN, Kind.LINK_UP) if kind not in self.delays_s]
        counts = {"false events": self.false_events, "overruns while monitoring": self.overruns}
        return [f"no {kind} event" for kind in missed] + [name for name in counts if counts[name]]


def link_to_fail(network: Network) -> int:
    if not (links := network.busiest_links(1)):
        raise InputError("this network's core has no redundant link to fail")
    return links[0]


def run_drill(network: Network, hosts: Hosts, api: str, say: Callable[[str], None]) -> Drill:
    drill, client, changes = Drill(link_to_fail(network)), Client(api), []
    overruns = len(hosts.counters().overruns)
    for kind, doing in (Kind.LINK_DOWN, "Failing"), (Kind.LINK_UP, "Mending"):
        say(f"{doing} link {drill.link}, the busiest at the core. Watch http://{api}")
        changes.append(change := hosts.change(Change(kind, drill.link)))
        while (waited_s := time.time() - change.at_s) < LIMIT_S:
            with suppress(Unavailable):
                drill.events = list(client.events())
            if event := score_events(network, changes, drill.events).named.get(change):
                drill.delays_s[kind.value] = round(waited_s, 1)
                say("\n".join([f"The fleet named it after {waited_s:.0f} s:", *in_full(event), ""]))
                break
            time.sleep(POLL_S)
    counters = hosts.counters()
    # What changed between the rounds is not in the emulator's log.
    version = client.status().version
    earlier = {each.subject for each in drill.events if each.map != version}
    scored = [each for each in drill.events if each.subject not in earlier]
    for event in score_events(network, counters.changes, scored).false:
        drill.false_events += 1
        say("\n".join(["No change explains this event:", *in_full(event), ""]))
    drill.overruns = len(counters.overruns) - overruns
    return drill
