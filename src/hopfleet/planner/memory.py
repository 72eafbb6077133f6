"""What a warm round takes from the last map."""

from pathlib import Path

from hopfleet.core.job import Job


def recall(map_dir: Path, job: Job) -> object:
    """Read the last map. Blocking: call it off the event loop."""
    return None
