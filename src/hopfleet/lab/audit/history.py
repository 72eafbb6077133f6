"""The states that a network passed through in a round. A transient is none of them."""

import math
from collections.abc import Collection, Iterator

import numpy as np

from hopfleet.lab.emulator import Counters, Network
from hopfleet.lab.emulator.changes import Change, Kind
from hopfleet.lab.emulator.patches import Patch, Patched
from hopfleet.lab.emulator.tables import Table
from hopfleet.lab.emulator.truth import Flows, visible_links
from hopfleet.lab.emulator.uplinks import Uplinks

HELD_S = 60.0  # under churn, a path is right if it held for so much of the round
CLOCKS_S = 2.0  # by which a shard's time of a probe may differ from the emulator's


class History:
    """Every state but the `first` is `later`, which moves: use each before asking for another."""

    def __init__(self, network: Network, counters: Counters, started: float = 0.0) -> None:
        """`started` is the map's. A simulated emulator's clock counts from then."""
        self._origin_s = started if counters.ended_s < started else 0.0
        self.first = self.later = Flows(network)
        self._changes = sorted(counters.changes, key=lambda change: change.routed_s)
        self._began_s, self._ended_s = counters.began_s, counters.ended_s
        half_s = (self._ended_s - self._began_s) / 2
        self.needed_s = min(HELD_S, half_s) if network.shape.has_churn else 0.0
        self._scopes = [_scope(network, change) for change in self._changes]
        self._patches: list[Patch] = []  # each undoes its change if that is applied, or applies it
        if self._changes:
            self._patched = patched = Patched(network)
            self.later = Flows(patched.network)
            self._patches = [patched.apply(patched.patch_for(each)) for each in self._changes]
        self._applied = len(self._changes)

    def states(self, vantage: int, prefix: int) -> Iterator[Flows]:
        """Those in which the pair's paths may differ."""
        yield self.first
        for applied in self._turns(vantage, prefix):
            yield self._after(applied)

    def states_during(
        self, vantage: int, prefix: int, since: float | None, until: float | None
    ) -> Iterator[Flows]:
        """Those that held between two times of the map. An older map has no times."""
        since_s = -math.inf if since is None else since - self._origin_s - CLOCKS_S
        until_s = math.inf if until is None else until - self._origin_s + CLOCKS_S
        applied = 0
        for following in self._turns(vantage, prefix):
            if (routed_s := self._changes[following - 1].routed_s) > until_s:
                break
            if routed_s >= since_s:
                yield self._after(applied)
            applied = following
        yield self._after(applied)

    def spells(self, vantage: int, prefix: int) -> Iterator[tuple[Flows, float]]:
        """All those states, each with the seconds of the round that it lasted."""
        applied, since_s = 0, self._began_s
        for following in self._turns(vantage, prefix):
            change = self._changes[following - 1]
            yield self._after(applied), max(min(change.at_s, self._ended_s) - since_s, 0)
            applied, since_s = following, max(since_s, change.at_s)  # transients can overlap
        yield self._after(applied), max(self._ended_s - since_s, 0)

    def lasting_links(self, absent: Collection[int] = ()) -> Table:
        """Those that were visible at both the start and the end, but to `absent` vantages."""
        links = visible_links(self.first.network, absent)
        if not self._changes:
            return links
        last = self._after(len(self._changes)).network
        return np.intersect1d(links, visible_links(last, absent))

    def was_away_at_the_end(self, vantage: int) -> bool:
        """Whether its uplink was dead for a whole minute of the round's last two."""
        network, length_s = self.first.network, max(self._ended_s - self._began_s, 0)
        uplinks = Uplinks(network.vantages, network.age)
        starts_s = np.linspace(length_s - 2 * HELD_S, length_s - HELD_S, int(HELD_S) + 1)
        return any(uplinks.down_throughout(vantage, at_s, at_s + HELD_S) for at_s in starts_s)

    def ever_up(self) -> Table:
        """By edge."""
        edges = self.first.network.edges
        mended = [change.subject for change in self._changes if change.kind is Kind.LINK_UP]
        return np.asarray(edges["up"] | np.isin(edges["link"], mended))

    def _turns(self, vantage: int, prefix: int) -> Iterator[int]:
        """How many changes are applied, after each that is of the pair's class or on its way."""
        network, applied = self.first.network, 0
        met: set[int] | None = None
        for number, (classes, domains) in enumerate(self._scopes, 1):
            if met is None:
                layers = self._after(applied).layers(vantage, prefix)
                routers = [step.router for layer in layers for step in layer]
                met = set(network.routers["domain"][routers].tolist())
                route = int(network.prefixes["route"][prefix])
            if route in classes or not met.isdisjoint(domains):
                applied, met = number, None
                yield applied

    def _after(self, count: int) -> Flows:
        if not count:
            return self.first
        for n in (*range(self._applied, count), *reversed(range(count, self._applied))):
            self._patches[n] = self._patched.apply(self._patches[n])
        self._applied = count
        return self.later


def _scope(network: Network, change: Change) -> tuple[list[int], list[int]]:
    """The classes whose routes it changes, and the ASes inside which it changes any."""
    if not change.is_of_link:
        return network.classes_of_origin(change.subject), []
    ends = network.edges["near"][network.edges["link"] == change.subject]
    return [], network.routers["domain"][ends].tolist()
