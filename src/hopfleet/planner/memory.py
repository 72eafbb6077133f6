"""What a warm round takes from the last map."""

from dataclasses import dataclass
from pathlib import Path

from hopfleet.core.addresses import Address
from hopfleet.core.job import Job


@dataclass(frozen=True)
class Memory:
    identities: dict[Address, Address]


def recall(map_dir: Path, job: Job) -> Memory:
    """Read the last map. Blocking: call it off the event loop."""
    return Memory({})
