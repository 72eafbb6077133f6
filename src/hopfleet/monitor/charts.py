"""All that a monitor takes from a map."""

from pathlib import Path

from hopfleet.core.addresses import parse
from hopfleet.core.arrays import NONE
from hopfleet.core.events import OF_LINKS, Blindness, Event
from hopfleet.core.job import Job
from hopfleet.mapfile.manifest import Manifest
from hopfleet.maps.reader import Map
from hopfleet.monitor.baseline import Baseline
from hopfleet.monitor.failures import FLAP_S
from hopfleet.monitor.impact import Impact
from hopfleet.monitor.pairs import mapped_pairs
from hopfleet.monitor.samples import Samples
from hopfleet.monitor.wires import Wires

# A map may have taken in a change that nobody had time to confirm. So a monitor that starts so
# soon after a round's end first concludes the map before, for so long at most.
HANDOVER_S = 120.0
MOST_EARLIER = 3  # maps that are searched for the vantages which the latest lacks


class Chart:
    """A large one needs seconds, so make it in a thread. With a `newer` one, it serves only the
    vantages that are `lacking` there."""

    def __init__(self, job: Job, map_dir: Path, newer: "Chart | None" = None) -> None:
        self.baseline = baseline = Baseline(job, Map(map_dir))
        self.impact = Impact(baseline)
        self.wires = Wires(baseline, self.impact.is_transit)
        self.samples, self.pairs = Samples(baseline), mapped_pairs(self.wires)
        self.manifest, self.newer = baseline.map.manifest, newer
        names = {job.vantages[each].name for each in baseline.sender.tolist() if each != NONE}
        self.lacking: set[str] = names & self.manifest.missing.vantages.keys()  # wholly or in part
        self.unmapped: dict[str, Blindness] = {
            **{each.name: Blindness.NEW for each in job.vantages if each.name not in names},
            **dict.fromkeys(names & _absent(self.manifest), Blindness.MISSED),
        }
        if newer:
            baseline.is_watching[:] = [it.name in newer.lacking for it in baseline.map.vantages]
            self.lacking &= newer.lacking
            self.unmapped = {it: why for it, why in newer.unmapped.items() if it in self.unmapped}
            self.pairs = [
                it
                for it in self.pairs
                if it.names[0] in newer.lacking and not newer._has_pair(it.names)
            ]

    def is_fresh(self, now: float) -> bool:
        return now < self.baseline.finished + HANDOVER_S

    def needs_since(self, now: float) -> float:
        """From when its monitor must know the events that have ended."""
        return min(self.baseline.started, now - FLAP_S)

    def is_helped_by(self, earlier: Manifest) -> bool:
        return bool(self.lacking - _absent(earlier))

    def may_tell(self, event: Event) -> bool:
        """Whether the event is beyond what the newer maps' monitors see."""
        if not self.newer:
            return True
        if event.kind in OF_LINKS:
            return not self.newer._has_link(event)
        return event.vantage in self.newer.lacking

    def _has_pair(self, names: tuple[str, str]) -> bool:
        is_own = any(each.names == names for each in self.pairs)
        return is_own or bool(self.newer and self.newer._has_pair(names))

    def _has_link(self, event: Event) -> bool:
        wires, baseline = self.wires, self.baseline
        near, far = baseline.routers([parse(event.near or "::")]), parse(event.far or "::")
        into = wires.into(baseline.id(far)) if baseline.id(far) != NONE else ()
        is_own = any(wires.upstream[each] in near for each in into)
        return is_own or bool(self.newer and self.newer._has_link(event))


def _absent(manifest: Manifest) -> set[str]:
    reasons = manifest.missing.vantages
    return {name for name in reasons if reasons[name] in ("no_probes", "no_reply")}
