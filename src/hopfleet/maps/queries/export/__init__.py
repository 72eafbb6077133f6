"""A map in other tools' formats. Every writer streams, and compresses by the file's suffix."""

import os
import shutil
from collections.abc import Iterable, Mapping
from pathlib import Path

import pyarrow as pa
from xopen import xopen

from hopfleet.core.errors import InputError
from hopfleet.core.staging import new_directory
from hopfleet.mapfile.checksums import Damaged
from hopfleet.maps.queries.export import graphs, paths, tables, traces
from hopfleet.maps.reader import Map

STDOUT = Path("-")


def export(map_: Map, format: str, out: Path, table: str = "links") -> None:
    """For `itdk` and `paths`, `out` is a directory. `table` is for `csv`."""
    if out == STDOUT and format in ("itdk", "paths"):
        raise InputError(f"{format} is several files, so it needs a directory")
    refuse_inside(map_, out)
    try:
        _export(map_, format, out, table)
    except pa.ArrowInvalid as error:  # in a map without checksums
        raise Damaged(map_.directory, error) from None


def refuse_inside(map_: Map, out: Path) -> None:
    if out != STDOUT and out.resolve().is_relative_to(map_.directory.resolve()):
        raise InputError(f"{out} is inside the map, which must not change")


def _export(map_: Map, format: str, out: Path, table: str) -> None:
    match format:
        case "atlas":
            write_files({out: traces.atlas(map_)})
        case "scamper":
            write_files({out: traces.scamper(map_)})
        case "graphml":
            write_files({out: map(str.encode, graphs.graphml(map_))})
        case "csv":
            write_files({out: tables.csv(map_, table)})
        case "itdk":
            out.mkdir(exist_ok=True)
            files = graphs.itdk(map_).items()
            write_files({out / f"hopfleet.{name}": map(str.encode, lines) for name, lines in files})
        case "paths":
            with new_directory(out) as staged:
                paths.write_paths(map_, staged)
        case _:
            raise InputError(f"{format!r} is not a format")


def write_files(files: Mapping[Path, Iterable[bytes | memoryview]]) -> None:
    """A failure leaves all earlier files as they were. Devices and pipes are written in place."""
    partials = {
        path: path.resolve().with_name(f".{os.getpid()}.{path.name}")
        for path in files
        if not _is_stream(path)
    }
    try:
        for path, pieces in files.items():
            # As text, "-" is standard output.
            with xopen(str(partials.get(path, path)), "wb", threads=0) as file:
                file.writelines(pieces)
        for path, partial in partials.items():
            if path.exists():
                shutil.copymode(path, partial)
            partial.replace(path.resolve())
    except OSError as error:
        if error.filename == str(partials.get(path)):
            error.filename = str(path)
        raise
    finally:
        for partial in partials.values():
            partial.unlink(missing_ok=True)


def _is_stream(path: Path) -> bool:
    is_descriptor = path.parent.resolve().is_relative_to("/proc") or path.parent == Path("/dev")
    return path == STDOUT or is_descriptor or (path.exists() and not path.is_file())
