"""An old map may lose its hop results, and keep all else. The store and readers both know how."""

from collections.abc import Iterable

HOPS = "hops.parquet"
PRUNED = "hops.pruned"  # an empty file in such a map, so that nobody takes the loss for damage


def without_hops(names: Iterable[str]) -> list[str]:
    return [name for name in names if not name.startswith(f"{HOPS}/")]
