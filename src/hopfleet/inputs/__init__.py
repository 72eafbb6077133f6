"""Users' files. Every reader raises InputError with the file, the line and the cause.

What a reader skips, it counts in a warning on this package's logger.
"""

from pathlib import Path

from hopfleet.core.job import Job, Origins, Settings
from hopfleet.core.labels import pack
from hopfleet.inputs.fields import parse_prefix
from hopfleet.inputs.network import read_inventory, read_vantages
from hopfleet.inputs.pairs import PairList, parse_pairs, read_pairs
from hopfleet.inputs.targets import read_blocklist, read_origins, read_targets
from hopfleet.inputs.watch import WatchList, read_watched

__all__ = [
    "RULES",
    "PairList",
    "load_job",
    "parse_pairs",
    "parse_prefix",
    "read_blocklist",
    "read_inventory",
    "read_pairs",
    "read_targets",
    "read_vantages",
]

RULES = 3  # raise it when any file is read otherwise than before, so that fleets read theirs again


def load_job(
    targets: Path,
    vantages: Path,
    routers: Path | None = None,
    blocklist: Path | None = None,
    settings: Settings | None = None,
    watch: Path | None = None,
    origins: Path | None = None,
) -> Job:
    """Read the small files first, so that a mistake in one shows at once."""
    settings = settings or Settings()
    labels: dict[str, str] = {}
    fleet = read_vantages(vantages, labels)
    inventory = read_inventory(routers, settings.budget, labels) if routers else ()
    blocked = read_blocklist(blocklist) if blocklist else ()
    wanted = read_targets(targets, blocked, settings.own_asn, labels)
    watched, withdrawn = read_watched(watch, fleet, wanted, labels) if watch else WatchList()
    routes = read_origins(origins, settings.own_asn) if origins else Origins()
    return Job(
        wanted,
        fleet,
        inventory,
        blocked,
        settings,
        watched,
        routes,
        withdrawn=withdrawn,
        labels=pack(labels),
    )
