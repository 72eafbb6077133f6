"""Events, scored against the emulator's log of its changes. Both must be on one clock."""

from collections.abc import Sequence
from dataclasses import dataclass, field

import numpy as np

from hopfleet.core.addresses import parse
from hopfleet.core.events import Event, Kind
from hopfleet.lab.emulator import Change, Network

_CAUSES = {
    Kind.LINK_UNUSED: ["metric"],
    Kind.LINK_UP: ["link_up", "metric"],
    Kind.ROUTER_DOWN: ["link_down"],
    Kind.ROUTER_UP: ["link_up"],
}


@dataclass
class EventScore:
    """Each event is in one of the three."""

    named: dict[Change, Event] = field(default_factory=dict)  # the first of its kind and place
    # A failed link has also rerouted flows, or is named once more, as from its other side.
    further: list[Event] = field(default_factory=list)
    false: list[Event] = field(default_factory=list)

    def delay_s(self, change: Change) -> float:
        return self.named[change].confirmed - change.at_s if change in self.named else np.inf


def score_events(
    network: Network, changes: Sequence[Change], events: Sequence[Event]
) -> EventScore:
    """`network` is as it was before the changes."""
    score = EventScore()
    for event in events:
        earlier = [each for each in reversed(changes) if each.at_s <= event.confirmed]
        alike = (
            each for each in earlier if each.kind.value in _CAUSES.get(event.kind, [event.kind])
        )
        if event.kind is Kind.LOSS:
            alike = (each for each in alike if bool(each.loss) == bool(event.state))
        cause = next((each for each in alike if _has_place(network, event, each)), None)
        if event.kind is Kind.ROUTER_DOWN and not _was_cut_off(network, event, earlier):
            cause = None
        if cause and cause not in score.named:
            score.named[cause] = event
        elif cause or any(_is_diverted(network, event, each) for each in earlier):
            score.further.append(event)
        else:
            score.false.append(event)
    return score


def _has_place(network: Network, event: Event, change: Change) -> bool:
    if not change.is_of_link:
        assert event.example
        route = network.prefixes["route"][network.forwarder.locate(parse(event.example.target))[0]]
        is_of_origin = event.kind is not Kind.REROUTED
        return route in (
            network.classes_of_origin(change.subject) if is_of_origin else [change.subject]
        )
    ends, edges = _ends(network, change), network.edges
    if event.router:
        return network.router_of(parse(event.far or "::")) in ends
    named = {network.router_of(parse(each or "::")) for each in (event.near, event.far)}
    # No probe shows a silent router, so its neighbours stand for it.
    mute = {each for each in ends if network.mute[each]}
    beside = {*edges["far"][np.isin(edges["near"], [*mute])].tolist()}
    return ends - mute <= named <= ends | beside


def _was_cut_off(network: Network, event: Event, latest_first: Sequence[Change]) -> bool:
    """Whether all links of its router were down at once, at some time since it was last normal."""
    router, edges = network.router_of(parse(event.far or "::")), network.edges
    links, down = {*edges["link"][edges["far"] == router].tolist()}, set[int]()
    for change in reversed(latest_first):
        if change.kind.value == "link_down":
            down.add(change.subject)
        elif change.kind.value == "link_up":
            if links <= down and change.at_s >= event.last_normal:
                return True
            down.discard(change.subject)
    return links <= down


def _is_diverted(network: Network, event: Event, change: Change) -> bool:
    """Whether its flow has truly changed, in a network that a changed link belongs to."""
    if event.kind is not Kind.REROUTED or not (change.is_of_link and event.example):
        return False
    before, after, domains = event.example.before, event.example.after, network.routers["domain"]
    routers = {network.router_of(parse(each)) for each in (*before, *after) if each}
    passed = {domains[each] for each in routers if each is not None}
    has_changed = any(a and b and a != b for a, b in zip(before, after, strict=False))
    return has_changed and not passed.isdisjoint(domains[[*_ends(network, change)]])


def _ends(network: Network, change: Change) -> set[int]:
    return {*network.edges["far"][network.edges["link"] == change.subject].tolist()}
