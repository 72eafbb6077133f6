"""Users' files. Every reader raises InputError with the file, the line and the cause."""

from collections.abc import Sequence
from pathlib import Path

from hopfleet.core.job import Budget, Job, Prefix, Router, Settings, Targets, Vantage


def load_job(
    targets: Path,
    vantages: Path,
    routers: Path | None = None,
    blocklist: Path | None = None,
    settings: Settings = Settings(),
) -> Job:
    raise NotImplementedError


def read_targets(path: Path, blocklist: Sequence[Prefix] = ()) -> Targets:
    raise NotImplementedError


def read_vantages(path: Path) -> tuple[Vantage, ...]:
    raise NotImplementedError


def read_inventory(path: Path, default: Budget = Budget()) -> tuple[Router, ...]:
    raise NotImplementedError


def read_blocklist(path: Path) -> tuple[Prefix, ...]:
    raise NotImplementedError


def read_pairs(path: Path) -> list[tuple[str, Prefix]]:
    """(vantage, prefix) in the file's order. A bare address is a /128."""
    raise NotImplementedError


def parse_prefix(text: str) -> Prefix:
    """Raise ValueError unless `text` is an IPv6 prefix or address."""
    raise NotImplementedError
