"""Which files of a directory are its map's. The user's own may lie beside them."""

from collections.abc import Iterable
from pathlib import Path

from hopfleet.core.pruning import PRUNED, without_hops
from hopfleet.mapfile.checksums import CHECKSUMS, Damaged, MapFiles
from hopfleet.mapfile.manifest import MANIFEST, read_manifest

# What a map consists of, if it has no list of its files.
PATTERNS = (
    *(f"{table}.parquet" for table in ("destinations", "interfaces", "links", "uncertain_links")),
    "hops.parquet/part-*.parquet",
    "index/*.arrow",
    "index/fleet.msgpack",
)


def matching(directory: Path, *patterns: str) -> set[str]:
    found = (path for pattern in patterns for path in directory.glob(pattern) if path.is_file())
    return {path.relative_to(directory).as_posix() for path in found}


def map_files(directory: Path) -> dict[str, Path]:
    """By name: all that may be handed to others as this map."""
    listed = MapFiles(directory, read_manifest(directory).checksum).listed
    names = {*listed, CHECKSUMS} if listed else matching(directory, *PATTERNS)
    if (directory / PRUNED).exists():
        names = {*without_hops(names), PRUNED}
    return {name: _within(directory, name) for name in sorted(names | {MANIFEST})}


def check_files(directory: Path, names: Iterable[str] | None = None) -> None:
    """Raise Damaged unless these files, or all, are as the map's checksums have them."""
    try:
        files = MapFiles(directory, read_manifest(directory).checksum)
        kept = without_hops(files.listed) if (directory / PRUNED).exists() else [*files.listed]
        for name in kept if names is None else names:
            with (directory / name).open("rb") as file:
                files.check(name, file)
    except FileNotFoundError as error:
        raise Damaged(Path(error.filename), "it is missing") from None


def _within(directory: Path, name: str) -> Path:
    path = directory.resolve() / name
    if Path(name).is_absolute() or path.resolve() != path:
        raise Damaged(directory / name, "it leads to another file")
    return path
