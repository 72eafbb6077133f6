"""What a round must have of the last map, to take its place."""

from hopfleet.core.job import Job
from hopfleet.mapfile.manifest import Manifest
from hopfleet.maps.reader import Map

_UNTRIED = "no_reply", "no_vantage", "no_result", "inconclusive", "abandoned"  # targets' reasons


def vantages_of(last: Map, job: Job) -> list[int]:
    """The job's vantages that had a part in that map, and that the inputs still name."""
    names, departed = last.vantage_ids.keys() - last.manifest.missing.unheard, set(job.departed)
    return [n for n, each in enumerate(job.vantages) if each.name in names and n not in departed]


def lacking(made: Manifest, job: Job, last: Map) -> str | None:
    """What the map of `job` lacks, if that is most of the last one's vantages or targets. Those
    that the operator has removed or blocked do not count."""
    faults, version = made.missing.vantages, last.manifest.version
    names = [job.vantages[n].name for n in vantages_of(last, job)]
    names = [name for name in names if last.manifest.missing.vantages.get(name) != "no_path"]
    # `lost_paths` may mean a few or nearly all. The map's own sample tells which.
    is_gutted = 2 * _accuracy(made) < _accuracy(last.manifest)
    lost = [
        name for name in names if name in faults and (is_gutted or faults[name] != "lost_paths")
    ]
    if 2 * len(lost) > len(names):
        return f"{len(lost):,} of map {version}'s {len(names):,} vantages, such as {lost[0]}"
    untried = _untried(made) - _untried(last.manifest)
    if untried > made.traced and 2 * made.traced < last.manifest.traced:
        return f"most of map {version}'s targets: it traced {made.traced:,} of {made.targets:,}"
    return None


def _accuracy(manifest: Manifest) -> float:
    return manifest.estimate.path_accuracy.value if manifest.estimate else 0.0


def _untried(manifest: Manifest) -> int:
    return sum(manifest.missing.targets.get(reason, 0) for reason in _UNTRIED)
