"""The watch list: pairs of vantage and prefix that every round traces in full."""

from collections.abc import Sequence
from pathlib import Path

from hopfleet.core.job import Targets, Vantage
from hopfleet.core.prefix_table import NO_ROW, PrefixTable, keys_of, prefix_keys
from hopfleet.inputs.fields import parse_name, parse_prefix
from hopfleet.inputs.network import PAIRS
from hopfleet.inputs.source import opened
from hopfleet.inputs.table import Table

# Full traces skip no hot router, so each pair adds a reply at every one on its path.
MAX_WATCHED = 10_000
EVERY_VANTAGE = "*"


def read_watched(
    path: Path, vantages: Sequence[Vantage], targets: Targets
) -> tuple[tuple[int, int], ...]:
    """Distinct (vantage id, prefix id), in order. A row means the longest target that covers it."""
    ids = {EVERY_VANTAGE: range(len(vantages))}
    ids |= {vantage.name: range(n, n + 1) for n, vantage in enumerate(vantages)}
    table = PrefixTable(prefix_keys(targets.network, targets.length))
    pairs: set[tuple[int, int]] = set()
    with opened(path) as source:
        for cell, text in Table(source, PAIRS, ("vantage", "prefix")).rows():
            if (name := parse_name(cell, "vantage")) not in ids:
                raise ValueError(f"no vantage is named {name!r}")
            if (prefix := int(table.longest(keys_of([parse_prefix(text)]))[0])) == NO_ROW:
                raise ValueError(f"no target covers {text.strip()}")
            pairs.update((vantage, prefix) for vantage in ids[name])
            if len(pairs) > MAX_WATCHED:
                raise ValueError(f"more than {MAX_WATCHED:,} pairs are watched")
    return tuple(sorted(pairs))
