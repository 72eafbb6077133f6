"""The verdicts on many pairs, summed up by cause and by where their paths part."""

from collections import defaultdict
from collections.abc import Hashable, Sequence
from dataclasses import dataclass, field

import numpy as np

from hopfleet.core.arrays import NONE
from hopfleet.maps import answers
from hopfleet.maps.changes.causes import Finding
from hopfleet.maps.changes.pairs import KINDS, Comparison, Verdicts
from hopfleet.maps.changes.partings import Parting, partings
from hopfleet.maps.changes.scope import Scope
from hopfleet.maps.queries.traffic import users_of
from hopfleet.maps.reader import Map


@dataclass
class _Group:
    """Pairs whose paths part between the same routers. The first is their example."""

    parting: Parting
    proof: int
    pairs: list[int] = field(default_factory=list)


class Tally:
    """The verdicts on a scope's pairs, which it knows by their position there."""

    def __init__(self, comparison: Comparison, scope: Scope, findings: list[Finding]) -> None:
        self._comparison, self._scope, self._both = comparison, scope, comparison.both
        self._causes = {side: np.full(len(side.links), NONE) for side in comparison.missing}
        for number, (culprit, _) in enumerate(findings):
            self._causes[culprit.side][culprit.rows] = number
        self.whole, self.counts = 0, dict.fromkeys(KINDS, 0)
        self.caused = defaultdict[int, set[int]](set)  # by the number of a finding
        self.changed: dict[int, tuple[list[answers.Kind], list[float]]] = {}  # with round trips
        self.rerouted: dict[Hashable, _Group] = {}
        self.unconfirmed: dict[Hashable, _Group] = {}
        start = 0
        for verdicts in comparison.judge(scope.vantages, scope.prefixes):
            self._add(start, verdicts)
            start += len(verdicts.prefixes)

    def _add(self, start: int, verdicts: Verdicts) -> None:
        self.whole += int(verdicts.is_whole.sum())
        times = verdicts.rtt_ms.T.round(3).tolist()
        for pair, changes in enumerate(verdicts.changes()):
            for kind in changes:
                self.counts[kind] += 1
            if changes not in ([], ["unconfirmed"]):
                self.changed[start + pair] = changes, times[pair] * ("latency" in changes)
        for each in verdicts.lost, verdicts.gained:
            side, steps = each.ways.side, each.link != NONE
            steps &= verdicts.is_rerouted[each.ways.pair]
            causes = self._causes[side][self._comparison.missing[side].absent[each.link[steps]]]
            for cause, pair in zip(causes.tolist(), each.ways.pair[steps].tolist(), strict=True):
                self.caused[cause].add(start + pair)

        is_rerouted = verdicts.is_rerouted
        lost, gained = (
            each.ways.pairs_with(each.is_own) for each in (verdicts.lost, verdicts.gained)
        )
        is_unconfirmed = verdicts.kinds["unconfirmed"] & verdicts.is_whole & (lost | gained)
        parted = np.flatnonzero(is_rerouted | is_unconfirmed)
        for pair, parting in partings(verdicts, self._comparison.repeats, parted):
            groups = self.rerouted if is_rerouted[pair] else self.unconfirmed
            ends = zip((self._both.old, self._both.new), parting[1:3], strict=True)
            routers = tuple(NONE if end == NONE else side.router[end] for side, end in ends)
            group = _Group(parting, int(verdicts.proof[pair]))
            groups.setdefault((routers, parting[3:]), group).pairs.append(start + pair)

    def users(self, pairs: Sequence[int], page: slice) -> answers.Users:
        scope, new = self._scope, self._both.new.map
        senders, targets = (
            np.bincount(ids[list(pairs)]) for ids in (scope.vantages, scope.prefixes)
        )
        return users_of(new, senders, targets, len(scope.prefixes), page)

    def cause(self, finding: Finding, pairs: set[int], page: slice) -> answers.Cause:
        culprit, map_ = finding.culprit, finding.culprit.side.map
        kinds: tuple[answers.CauseKind, ...] = "link_down", "link_up", "router_down", "router_up"
        links = map_.links(culprit.rows)
        return answers.Cause(
            kind=kinds[2 * culprit.is_router + (culprit.side is self._both.new)],
            links=links,
            alternatives=map_.links(np.array(finding.alternatives, np.int64)),
            moved=self.users(list(pairs), page),
        )

    def changed_pairs(self, page: slice) -> list[answers.PairChanges]:
        return [
            answers.PairChanges(*self._names(pair), changes, *times)
            for pair, (changes, times) in list(self.changed.items())[page]
        ]

    def reroutes(self, groups: dict[Hashable, _Group], page: slice) -> list[answers.Reroute]:
        """The largest groups first."""
        ranked = sorted(groups.values(), key=lambda group: -len(group.pairs))
        return list(map(self._reroute, ranked[page]))

    def _reroute(self, group: _Group) -> answers.Reroute:
        old, new = self._both.old.map, self._both.new.map
        at, before, after = map(_interface, (old, old, new), group.parting[:3])
        was, now = before or at, after or at
        assert was and now  # only a router can be a path's end
        return answers.Reroute(
            at,
            was,
            now,
            len(group.pairs),
            *self._names(group.pairs[0]),
            self._comparison.repeats.contradiction(group.proof),
            *group.parting[3:],
            ends=None if before and after else "after" if before else "before",
        )

    def _names(self, pair: int) -> tuple[str, str]:
        scope, new = self._scope, self._both.new.map
        return new.vantages[scope.vantages[pair]].name, new.prefix_texts(scope.prefixes[[pair]])[0]


def _interface(map_: Map, address: int) -> answers.Interface | None:
    return None if address == NONE else map_.interfaces(np.array([address]))[0]
