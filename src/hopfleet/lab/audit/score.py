"""The audit's figures, and the gates that a round must pass."""

import msgspec

MAX_EXAMPLES = 20  # of each kind of mistake

LEAST_LAST_HOPS, LEAST_IN_THE_WILD = 0.999, 0.995
MOST_FIRST_DROPS, MOST_LATER_DROPS = 0.02, 0.003  # at unlisted tight routers, in the wild
LEAST_LINK_RECALL = 0.99
LEAST_PATH_ACCURACY, LEAST_ON_REAL_GRAPHS = 0.95, 0.92


class Ratio(msgspec.Struct, frozen=True):
    part: int
    whole: int
    share: float  # 1 when there was nothing to get right

    @classmethod
    def of(cls, part: int, whole: int) -> "Ratio":
        return cls(int(part), int(whole), float(part / whole) if whole else 1.0)

    def __str__(self) -> str:
        return f"{self.share:.2%} ({self.part:,} of {self.whole:,})" if self.whole else "none"


class Load(msgspec.Struct):
    overruns: int  # routers
    overruns_known: int
    overruns_listed: int  # in the fleet's inventory
    overruns_tight: int  # only of a limit that is tighter than configured
    overruns_at_changes: int  # further routers, only by probes that a route change diverted
    drops_at_changes: int  # theirs
    drops: int
    learning_drops: int  # of those, while a first round found a limit tighter than configured
    tight_drops: Ratio  # of the requests at routers with such a limit
    echo_overruns: int  # routers that got more Echo Requests in a second than their rate
    probes: int
    hottest_requests: int
    hot_load: int  # the same, less one for each prefix whose last hop the router is
    highest_peak: float  # the most of its configured rate that any router was asked for in a second
    void: bool
    lag_s: float
    overflows: int
    changes: int = 0  # that the network underwent


class Pacing(msgspec.Struct):
    last_hop_prefixes: int  # behind the largest last hop
    last_hop_replies: int
    slots_per_reply: float | None  # booked there; None without the keeper's figures
    core_replies: int  # of the hottest core router
    backlog_replies_per_s: float | None  # the median, over the seconds that any router had one
    limits: int  # learned
    false_limits: int  # of those, at routers that have none

    @property
    def replies_per_prefix(self) -> float:
        return self.last_hop_replies / max(self.last_hop_prefixes, 1)

    @property
    def slots_per_prefix(self) -> float | None:
        return self.slots_per_reply and self.slots_per_reply * self.replies_per_prefix


def tenths(figure: float | None) -> str:
    return "-" if figure is None else f"{figure:,.1f}"


class Links(msgspec.Struct):
    recall: Ratio
    recall_by_address: Ratio  # on real graphs, `recall` pools a router's egress addresses
    published: int
    doubtful: int
    false: int
    false_gaps: int
    unseen: int  # not false, but no flow of the round shows them


class Targets(msgspec.Struct):
    accounted: Ratio
    last_hops: Ratio
    false_last_hops: int  # of targets that are called traced
    wrong_ends: int  # of those too: the ending, or the last hop's distance
    by_basis: dict[str, Ratio] = {}  # the right last hops among the traced


class Paths(msgspec.Struct):
    accuracy: Ratio
    engineered: Ratio
    branch_recall: Ratio
    traceroutes_held: Ratio
    unknown: int  # wrong paths that admit it: all but their unknown hops are right
    false_silent: int
    false_placed: int  # untrue silences that are called `placed`
    false_measured: int  # addresses
    misplaced_silent: int  # in paths that were inferred wrongly; they count against accuracy
    mixed: int = 0  # wrong paths with addresses from both before and after a change
    changed: Ratio = Ratio.of(0, 0)  # accuracy among the pairs that changed since the last round


class Aliases(msgspec.Struct):
    precision: Ratio
    recall: Ratio
    recall_with_signal: Ratio


class Claim(msgspec.Struct):
    """One of the map's own intervals, and whether the audit's figure lies in it."""

    low: float | None  # None when the map gives none
    high: float | None
    holds: bool

    def __str__(self) -> str:
        if self.low is None or self.high is None:
            return "none"
        return f"{self.low:.2%} to {self.high:.2%}, which {'holds' if self.holds else 'MISSES'}"


class Honesty(msgspec.Struct):
    link_coverage: Claim
    path_accuracy: Claim


class Examples(dict[str, list[str]]):
    """Some mistakes of each kind, with their reasons."""

    def add(self, kind: str, example: str) -> None:
        if len(found := self.setdefault(kind, [])) < MAX_EXAMPLES:
            found.append(example)

    def extend(self, others: "Examples") -> None:
        for kind, found in others.items():
            for example in found:
                self.add(kind, example)


class Score(msgspec.Struct):
    round_s: float
    floor_s: float
    real_graphs: bool
    load: Load
    pacing: Pacing
    targets: Targets
    links: Links
    paths: Paths
    aliases: Aliases
    honesty: Honesty
    examples: dict[str, list[str]]
    wild_gates: bool = False
    first_round: bool = True
    absent_vantages: int = 0  # that were down, and whose paths and own links do not count

    @property
    def false_silent_hops(self) -> int:
        return self.links.false_gaps + self.paths.false_silent

    def failures(self) -> list[str]:
        """The gates that the round missed."""
        least_accuracy = LEAST_ON_REAL_GRAPHS if self.real_graphs else LEAST_PATH_ACCURACY
        least_last_hops = LEAST_IN_THE_WILD if self.wild_gates else LEAST_LAST_HOPS
        most_drops = MOST_FIRST_DROPS if self.first_round else MOST_LATER_DROPS
        tight = self.load.tight_drops
        gates = {
            "the emulator fell behind, so the run is void": not self.load.void,
            **(
                {"drops at tight routers": not tight.part or tight.share < most_drops}
                if self.wild_gates
                else {"overruns": self.load.overruns == 0}
            ),
            "overruns of configured budgets": self.load.overruns == self.load.overruns_tight,
            "overruns of listed routers": self.load.overruns_listed == 0,
            "Echo Requests": self.load.echo_overruns == 0,
            "targets accounted for": self.targets.accounted.share == 1,
            "last hops": self.targets.last_hops.share >= least_last_hops,
            "false last hops": self.targets.false_last_hops == 0,
            "wrong hops or endings": self.targets.wrong_ends == 0,
            "link recall": self.links.recall.share >= LEAST_LINK_RECALL,
            "false links": self.links.false == 0,
            "unseen links": self.links.unseen == 0,
            "false silent hops": self.false_silent_hops == 0,
            "false placed silences": self.paths.false_placed == 0,
            "false measured hops": self.paths.false_measured == 0,
            "path accuracy": self.paths.accuracy.share >= least_accuracy,
            "paths that mix states": self.paths.mixed == 0,
            "false aliases": self.aliases.precision.share == 1,
        }
        return [gate for gate, passed in gates.items() if not passed]

    def render(self, examples: int = 0) -> str:
        load, links, paths, aliases = self.load, self.links, self.paths, self.aliases
        pacing, floors = self.pacing, self.round_s / self.floor_s
        rows = {
            "round time": f"{self.round_s:,.1f} s, {floors:,.1f} times the floor",
            "probes": f"{load.probes:,}",
            **({"changes in mid-round": f"{load.changes:,}"} if load.changes else {}),
            **({"absent vantages": f"{self.absent_vantages:,}"} if self.absent_vantages else {}),
            "hottest router": f"{load.hottest_requests:,} requests",
            "hot load": f"{load.hot_load:,} requests",
            "hottest core router": f"{pacing.core_replies:,} replies",
            "largest last hop": f"{pacing.last_hop_prefixes:,} prefixes",
            "  replies for each": tenths(pacing.replies_per_prefix),
            "  slots for each": tenths(pacing.slots_per_prefix),
            "  slots a reply": tenths(pacing.slots_per_reply),
            "replies/s under backlog": tenths(pacing.backlog_replies_per_s),
            "limits learned": f"{pacing.limits:,}, {pacing.false_limits:,} of them without cause",
            "highest peak": f"{load.highest_peak:.0%} of a router's rate",
            "overruns": f"{load.overruns:,} routers, {load.overruns_known:,} of them known",
            "  in the inventory": f"{load.overruns_listed:,}",
            "  unlisted and tight": f"{load.overruns_tight:,}",
            "  drops at tight routers": load.tight_drops,
            "  while learning, apart": f"{load.learning_drops:,}",
            "  at route changes, apart": f"{load.overruns_at_changes:,} routers, "
            f"{load.drops_at_changes:,} drops",
            "  by Echo Requests": f"{load.echo_overruns:,} routers",
            "targets accounted for": self.targets.accounted,
            "last hops": self.targets.last_hops,
            "  false": f"{self.targets.false_last_hops:,}",
            "  wrong hop or ending": f"{self.targets.wrong_ends:,}",
            **{f"  {basis}": right for basis, right in self.targets.by_basis.items()},
            "link recall": links.recall,
            **({"  by egress address": links.recall_by_address} if self.real_graphs else {}),
            "  the map's coverage": self.honesty.link_coverage,
            "false links": f"{links.false:,}",
            "unseen links": f"{links.unseen:,}",
            "doubtful links": f"{links.doubtful:,}",
            "false silent hops": f"{self.false_silent_hops:,}",
            "  in wrong paths, apart": f"{paths.misplaced_silent:,}",
            "false placed silences": f"{paths.false_placed:,}",
            "false measured hops": f"{paths.false_measured:,}",
            "path accuracy": paths.accuracy,
            "  engineered prefixes": paths.engineered,
            **({"  changed pairs": paths.changed} if paths.changed.whole else {}),
            **({"  mixing states": f"{paths.mixed:,}"} if load.changes else {}),
            "  the map's accuracy": self.honesty.path_accuracy,
            "branch recall": paths.branch_recall,
            "traceroutes held": paths.traceroutes_held,
            "alias precision": aliases.precision,
            "alias recall": aliases.recall,
            "  with a signal": aliases.recall_with_signal,
            "emulator": f"{load.lag_s * 1000:.0f} ms behind at most, {load.overflows:,} overflows",
            "gates": "FAILED: " + ", ".join(self.failures()) if self.failures() else "all passed",
        }
        lines = [f"{name:<26}{value}" for name, value in rows.items()]
        for kind, found in self.examples.items() if examples else ():
            lines += ["", f"{kind}:", *(f"  {example}" for example in found[:examples])]
        return "\n".join(lines)
