"""Turn a sealed round's findings into a map directory."""

from collections.abc import Iterable
from pathlib import Path

from hopfleet.core.findings import Findings
from hopfleet.core.job import Job
from hopfleet.maps.manifest import Manifest


def build(
    job: Job,
    batches: Iterable[Findings],
    out_dir: Path,
    version: int,
    started: float,
    finished: float,
    cancelled: bool = False,
) -> Manifest:
    """Write the map into `out_dir`, the manifest last. Each shard's batches must be in order."""
    raise NotImplementedError
