"""The directory `--out`, which may hold the user's own files beside one map."""

import os
import shutil
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from pathlib import Path

import msgspec

from hopfleet.core import durable
from hopfleet.core.errors import InputError
from hopfleet.core.pruning import PRUNED
from hopfleet.mapfile.checksums import CHECKSUMS, MapFiles
from hopfleet.mapfile.contents import PATTERNS, matching
from hopfleet.mapfile.manifest import MANIFEST, Manifest, read_manifest
from hopfleet.store.shelf import FILES_AT_ONCE

_STAGING = ".hopfleet-staging"
_JOURNAL = ".hopfleet-journal"
_TABLES = "destinations", "interfaces", "links", "doubtful_links", "limits", "loads", "hops"
_ENTRIES = CHECKSUMS, PRUNED, "index", *(f"{table}.parquet" for table in _TABLES)


class Held(msgspec.Struct):
    """The map in a directory. While that is being replaced, the new one and the files of both."""

    manifest: Manifest
    files: set[str]


def held_map(out: Path) -> Held | None:
    """Refuse a directory in which a map would overwrite what is not a map's."""
    with suppress(FileNotFoundError):
        return msgspec.json.decode((out / _JOURNAL).read_bytes(), type=Held)
    if not os.path.lexists(out / MANIFEST):
        _refuse_any(out, set(_ENTRIES))
        return None
    try:
        manifest = read_manifest(out)
    except InputError as error:
        raise InputError(f"{error}; move it away, or give another --out") from None
    try:
        names = set(MapFiles(out, manifest.checksum).listed)
    except (InputError, FileNotFoundError):  # the list is damaged
        names = matching(out, *_ENTRIES, *PATTERNS)
    names = names or matching(out, *PATTERNS)
    own = {name for name in names if (out / name).resolve().is_relative_to(out.resolve())}
    return Held(manifest, own | {MANIFEST, CHECKSUMS, PRUNED})


def deliver(source: Path, out: Path) -> None:
    """`out` holds a manifest only while it holds that manifest's whole map."""
    if read_manifest(source).is_empty and (held := held_map(out)) and not held.manifest.is_empty:
        return  # a round that traced nothing replaces no good map
    staged = out / _STAGING
    shutil.rmtree(staged, ignore_errors=True)
    try:
        _stage(source, staged)
        _replace(staged, out)
    finally:
        shutil.rmtree(staged, ignore_errors=True)


def _stage(source: Path, staged: Path) -> None:
    def copy(origin: str, place: str) -> None:
        durable.sync(Path(shutil.copyfile(origin, place)))

    copies = []
    try:
        with ThreadPoolExecutor(FILES_AT_ONCE) as pool:
            shutil.copytree(
                source, staged, copy_function=lambda *ends: copies.append(pool.submit(copy, *ends))
            )
        for each in copies:
            each.result()
    except OSError as error:
        raise OSError(f"cannot copy the map to {staged.parent}: {error}") from None


def _replace(staged: Path, out: Path) -> None:
    manifest, new, held = read_manifest(staged), matching(staged, "**/*"), held_map(out)
    if held and held.manifest.version >= manifest.version and held.manifest != manifest:
        raise InputError(f"another map {held.manifest.version} has appeared in {out}")
    old = held.files if held else set()
    _refuse_any(out, new - old)
    durable.replace(out / _JOURNAL, msgspec.json.encode(Held(manifest, old | new)))
    for name in MANIFEST, *(old - new):
        (out / name).unlink(missing_ok=True)
    durable.sync(out)
    for name in new - {MANIFEST}:
        (out / name).parent.mkdir(exist_ok=True)
        (staged / name).replace(out / name)
    for folder in {(out / name).parent for name in new}:
        durable.sync(folder)
    (staged / MANIFEST).replace(out / MANIFEST)
    (out / _JOURNAL).unlink()
    durable.sync(out)


def _refuse_any(out: Path, names: set[str]) -> None:
    for name in sorted(names):
        if os.path.lexists(out / name):
            raise InputError(f"{out / name} belongs to no map; move it away, or give another --out")
