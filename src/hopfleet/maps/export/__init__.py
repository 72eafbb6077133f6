"""A map in other tools' formats. Every writer streams, and compresses by the file's suffix."""

import os
from collections.abc import Iterable
from pathlib import Path

import pyarrow as pa
from xopen import xopen

from hopfleet.core.errors import InputError
from hopfleet.maps.checksums import Damaged
from hopfleet.maps.export import graphs, tables, traces
from hopfleet.maps.reader import Map

STDOUT = Path("-")


def export(map_: Map, format: str, out: Path, table: str = "links") -> None:
    """For `itdk`, which is several files, `out` is a directory. `table` is for `csv`."""
    if out == STDOUT and format == "itdk":
        raise InputError("itdk is several files, so it needs a directory")
    if out != STDOUT and out.resolve().is_relative_to(map_.directory.resolve()):
        raise InputError(f"{out} is inside the map, which must not change")
    try:
        _export(map_, format, out, table)
    except pa.ArrowInvalid as error:  # in a map without checksums
        raise Damaged(map_.directory, error) from None


def _export(map_: Map, format: str, out: Path, table: str) -> None:
    match format:
        case "atlas":
            _write(out, traces.atlas(map_))
        case "scamper":
            _write(out, traces.scamper(map_))
        case "graphml":
            _write(out, map(str.encode, graphs.graphml(map_)))
        case "csv":
            _write(out, tables.csv(map_, table))
        case "itdk":
            out.mkdir(exist_ok=True)
            for name, lines in graphs.itdk(map_).items():
                _write(out / f"hopfleet.{name}", map(str.encode, lines))
        case _:
            raise InputError(f"{format!r} is not a format")


def _write(path: Path, pieces: Iterable[bytes | memoryview]) -> None:
    """A failure leaves an earlier file as it was. Devices and pipes are written in place."""
    in_place = path == STDOUT or path.is_symlink() or (path.exists() and not path.is_file())
    partial = path if in_place else path.with_name(f".{os.getpid()}.{path.name}")
    try:
        with xopen(str(partial), "wb", threads=0) as file:  # as text, "-" is standard output
            file.writelines(pieces)
        if not in_place:
            partial.replace(path)
    except OSError as error:
        if error.filename == str(partial):
            error.filename = str(path)
        raise
    finally:
        if not in_place:
            partial.unlink(missing_ok=True)
