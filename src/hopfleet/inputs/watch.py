"""The watch list: pairs of vantage and prefix that every round traces in full."""

import logging
from collections.abc import Sequence
from pathlib import Path
from typing import NamedTuple

from hopfleet.core.job import Prefix, Targets, Vantage
from hopfleet.core.labels import pair_key
from hopfleet.core.prefix_table import NO_ROW, PrefixTable, keys_of, prefix_keys
from hopfleet.inputs.fields import parse_name, parse_prefix
from hopfleet.inputs.pairs import pair_rows, pair_table
from hopfleet.inputs.source import opened

# Full traces skip no hot router, so each pair adds a reply at every one on its path.
MAX_WATCHED = 10_000
EVERY_VANTAGE = "*"

log = logging.getLogger(__name__)


class WatchList(NamedTuple):
    """Each is distinct and in order."""

    pairs: tuple[tuple[int, int], ...] = ()  # vantage id and prefix id
    withdrawn: tuple[tuple[int, Prefix], ...] = ()


def read_watched(
    path: Path, vantages: Sequence[Vantage], targets: Targets, labels: dict[str, str] | None = None
) -> WatchList:
    """A row means the longest target that covers it. A fresh routing table may have none."""
    ids = {EVERY_VANTAGE: range(len(vantages))}
    ids |= {vantage.name: range(n, n + 1) for n, vantage in enumerate(vantages)}
    table = PrefixTable(prefix_keys(targets.network, targets.length))
    pairs: set[tuple[int, int]] = set()
    withdrawn: set[tuple[int, Prefix]] = set()
    with opened(path, labels) as source:
        for cell, text in pair_rows(rows := pair_table(source)):
            if (name := parse_name(cell, "vantage")) not in ids:
                raise ValueError(f"no vantage is named {name!r}")
            prefix = parse_prefix(text)
            if (target := int(table.longest(keys_of([prefix]))[0])) == NO_ROW:
                withdrawn.update((vantage, prefix) for vantage in ids[name])
            else:
                pairs.update((vantage, target) for vantage in ids[name])
                own = Prefix(bytes(targets.network[target]), int(targets.length[target]))
                label = rows.label("label")
                for vantage in ids[name] if label else ():
                    source.label(pair_key(vantages[vantage].name, str(own)), label)
            if len(pairs) + len(withdrawn) > MAX_WATCHED:
                raise ValueError(f"more than {MAX_WATCHED:,} pairs are watched")
    gone = sorted(withdrawn, key=lambda pair: (pair[0], pair[1].network, pair[1].length))
    if gone:
        log.warning(
            "%s: no target covers %d watched pairs, such as %s", path, len(gone), gone[0][1]
        )
    return WatchList(tuple(sorted(pairs)), tuple(gone))
