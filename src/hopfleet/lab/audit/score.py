"""The audit's figures, and the gates that a round must pass."""

import msgspec

MAX_EXAMPLES = 20  # of each kind of mistake

LEAST_LAST_HOPS = 0.999
LEAST_LINK_RECALL = 0.99
LEAST_PATH_ACCURACY = 0.9
MOST_FALSE_UNDER_TROUBLE = 1e-4  # of the links, when packets are lost or links fail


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
    drops: int
    probes: int
    hottest_requests: int
    highest_peak: float  # the most of its rate that any router was asked for in a second
    void: bool
    lag_s: float
    overflows: int


class Links(msgspec.Struct):
    recall: Ratio
    published: int
    false: int
    false_per_packet: int  # counted apart
    false_gaps: int


class Targets(msgspec.Struct):
    accounted: Ratio
    last_hops: Ratio


class Paths(msgspec.Struct):
    accuracy: Ratio
    engineered: Ratio
    branch_recall: Ratio
    false_silent: int
    misplaced_silent: int  # in paths that were inferred wrongly; they count against accuracy


class Aliases(msgspec.Struct):
    precision: Ratio
    recall: Ratio
    recall_with_signal: Ratio


class Examples(dict[str, list[str]]):
    """Some mistakes of each kind, with their reasons."""

    def add(self, kind: str, example: str) -> None:
        if len(found := self.setdefault(kind, [])) < MAX_EXAMPLES:
            found.append(example)


class Score(msgspec.Struct):
    round_s: float
    floor_s: float
    troubled: bool  # packets were lost or links failed
    load: Load
    targets: Targets
    links: Links
    paths: Paths
    aliases: Aliases
    examples: dict[str, list[str]]

    @property
    def false_silent_hops(self) -> int:
        return self.links.false_gaps + self.paths.false_silent

    def failures(self) -> list[str]:
        """The gates that the round missed."""
        allowed = self.troubled * MOST_FALSE_UNDER_TROUBLE * self.links.published
        gates = {
            "the emulator fell behind, so the run is void": not self.load.void,
            "overruns": self.load.overruns == 0,
            "targets accounted for": self.targets.accounted.share == 1,
            "last hops": self.targets.last_hops.share >= LEAST_LAST_HOPS,
            "link recall": self.links.recall.share >= LEAST_LINK_RECALL,
            "false links": self.links.false <= allowed,
            "false silent hops": self.false_silent_hops <= allowed,
            "path accuracy": self.paths.accuracy.share >= LEAST_PATH_ACCURACY,
        }
        return [gate for gate, passed in gates.items() if not passed]

    def render(self, examples: int = 0) -> str:
        load, links, paths, aliases = self.load, self.links, self.paths, self.aliases
        floors = self.round_s / self.floor_s
        rows = {
            "round time": f"{self.round_s:,.1f} s, {floors:,.1f} times the floor",
            "probes": f"{load.probes:,}",
            "hottest router": f"{load.hottest_requests:,} requests",
            "highest peak": f"{load.highest_peak:.0%} of a router's rate",
            "overruns": f"{load.overruns:,} routers, {load.overruns_known:,} of them known",
            "targets accounted for": self.targets.accounted,
            "last hops": self.targets.last_hops,
            "link recall": links.recall,
            "false links": f"{links.false:,}",
            "  per-packet, apart": f"{links.false_per_packet:,}",
            "false silent hops": f"{self.false_silent_hops:,}",
            "  in wrong paths, apart": f"{paths.misplaced_silent:,}",
            "path accuracy": paths.accuracy,
            "  engineered prefixes": paths.engineered,
            "  branch recall": paths.branch_recall,
            "alias precision": aliases.precision,
            "alias recall": aliases.recall,
            "  with a signal": aliases.recall_with_signal,
            "emulator": f"{load.lag_s * 1000:.0f} ms behind at most, {load.overflows:,} overflows",
            "gates": "FAILED: " + ", ".join(self.failures()) if self.failures() else "all passed",
        }
        lines = [f"{name:<25}{value}" for name, value in rows.items()]
        for kind, found in self.examples.items() if examples else ():
            lines += ["", f"{kind}:", *(f"  {example}" for example in found[:examples])]
        return "\n".join(lines)
