"""A job as a directory: its targets in an Arrow file, and the rest in MessagePack."""

import zlib
from dataclasses import fields
from pathlib import Path
from typing import get_type_hints

import msgspec
import numpy as np
import pyarrow as pa

from hopfleet.core.errors import InputError
from hopfleet.core.job import Edition, Job, Targets

FORMAT = 1

_OPTIONS = pa.ipc.IpcWriteOptions(compression="zstd", use_threads=False)


def write_job(job: Job, directory: Path) -> None:
    directory.mkdir()
    columns = {}
    for column in fields(Targets):
        values = getattr(job.targets, column.name)
        flat = pa.array(values.ravel())
        wide = values.ndim > 1
        columns[column.name] = pa.FixedSizeListArray.from_arrays(flat, 16) if wide else flat
    table = pa.table(columns)
    with pa.ipc.new_file(directory / "targets.arrow", table.schema, options=_OPTIONS) as file:
        file.write_table(table)
    rest = {part.name: getattr(job, part.name) for part in fields(Job) if part.name != "targets"}
    (directory / "job.msgpack").write_bytes(msgspec.msgpack.encode({"format": FORMAT, **rest}))


def read_job(directory: Path) -> Job:
    rest = msgspec.msgpack.decode((directory / "job.msgpack").read_bytes())
    if rest["format"] != FORMAT:
        raise InputError(f"a job has format {rest['format']}; this release reads format {FORMAT}")
    with pa.OSFile(str(directory / "targets.arrow")) as file:
        table = pa.ipc.open_file(file).read_all()
    columns = {}
    for name in table.column_names:
        column = table[name].combine_chunks()
        wide = pa.types.is_fixed_size_list(column.type)
        columns[name] = np.array(column.flatten()).reshape(-1, 16) if wide else np.array(column)
    types = get_type_hints(Job)
    parts = {name: msgspec.convert(rest[name], types[name]) for name in types if name in rest}
    if "blocklist_edition" not in parts:  # agents must tell an earlier release's lists apart too
        parts["blocklist_edition"] = Edition(zlib.crc32(msgspec.msgpack.encode(rest["blocklist"])))
    return Job(targets=Targets(**columns), **parts)
