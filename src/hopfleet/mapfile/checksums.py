"""Checksums for every block of a map's files, so that a reader checks only what it reads."""

import mmap
import time
import zlib
from concurrent.futures import Executor
from functools import partial
from pathlib import Path
from typing import IO, Any

import msgspec
import numpy as np
from numpy.lib.mixins import NDArrayOperatorsMixin

from hopfleet.core.arrays import Array
from hopfleet.core.errors import InputError

CHECKSUMS = "checksums.msgpack"
BLOCK = 1 << 16  # bytes
FEW_ROWS = 100_000  # for more, it is quicker to check their whole column


class Damaged(InputError):
    def __init__(self, path: Path, cause: object) -> None:
        super().__init__(path, str(cause))  # pickle calls the class again with these

    def __str__(self) -> str:
        return "{} is damaged ({}); fetch or copy the map again".format(*self.args)


class _Sums(msgspec.Struct, array_like=True):
    size: int
    blocks: bytes  # a little-endian CRC-32 for each


def write_checksums(map_dir: Path, pool: Executor) -> int:
    """For all files that are there. Returns the list's own checksum, for the manifest."""
    paths = sorted(path for path in map_dir.rglob("*") if path.is_file())
    names = [path.relative_to(map_dir).as_posix() for path in paths]
    content = msgspec.msgpack.encode(dict(zip(names, pool.map(_sums, paths), strict=True)))
    (map_dir / CHECKSUMS).write_bytes(content)
    return zlib.crc32(content)


def _sums(path: Path) -> _Sums:
    with path.open("rb") as file:
        return _sums_in(file)


def _sums_in(file: IO[bytes]) -> _Sums:
    blocks = [
        zlib.crc32(memoryview(piece)[at : at + BLOCK])
        for piece in iter(partial(file.read, 64 * BLOCK), b"")
        for at in range(0, len(piece), BLOCK)
    ]
    return _Sums(file.tell(), np.array(blocks, "<u4").tobytes())


def stamp(path: Path) -> tuple[int, ...]:
    """Changes whenever the file is written, replaced or removed."""
    try:
        found = path.stat()
    except FileNotFoundError:
        return ()
    return found.st_ino, found.st_size, found.st_ctime_ns


class MapFiles:
    """The way to a map's files. `checksum` is None for a map that was written without any."""

    def __init__(self, directory: Path, checksum: int | None) -> None:
        self._directory = directory
        self._opened: dict[MappedFile, tuple[int, ...]] = {}
        self._checks_began = time.monotonic()
        self.listed: dict[str, _Sums] = {}
        if checksum is not None:
            content = (path := directory / CHECKSUMS).read_bytes()
            if zlib.crc32(content) != checksum:
                raise Damaged(path, "it does not match the manifest")
            self.listed = msgspec.msgpack.decode(content, type=dict[str, _Sums])

    def open(self, name: str) -> "MappedFile":
        before = stamp(path := self._directory / name)
        self._opened[file := MappedFile(path, self.listed.get(name))] = before
        return file

    def have_changed(self) -> bool:
        """Since they were opened. A mapped file shows what is written into it, unchecked."""
        return any(stamp(file.path) != before for file, before in self._opened.items())

    def forget_checks(self, before: float) -> None:
        """Those from before that time. Decay on the disk changes no stamp."""
        if self._checks_began < before:
            now = time.monotonic()
            for file in self._opened:
                file.forget_checks()
            self._checks_began = now

    def check_again(self) -> None:
        """All of each open file."""
        for file in self._opened:
            file.forget_checks()
            file.check()

    def check(self, name: str, file: IO[bytes]) -> None:
        """Read it to its end."""
        if name in self.listed and _sums_in(file) != self.listed[name]:
            raise Damaged(self._directory / name, "wrong checksum")

    def parts(self, table: str) -> list[str]:
        """The names of a Parquet table's files: it is one, or a folder of them."""
        if self.listed:
            return [each for each in self.listed if each.partition("/")[0] == table]
        found = sorted(self._directory.glob(f"{table}/*.parquet"))
        return [f"{table}/{path.name}" for path in found] or [table]


class MappedFile:
    """It stays readable after it is removed."""

    def __init__(self, path: Path, sums: _Sums | None) -> None:
        self.path = path
        with path.open("rb") as file:
            if not (size := file.seek(0, 2)) or (sums and size != sums.size):
                raise Damaged(path, f"it has {size:,} bytes")
            self.content = mmap.mmap(file.fileno(), 0, prot=mmap.PROT_READ)
        self._expected = np.frombuffer(sums.blocks if sums else b"", "<u4")
        self.unchecked = np.full(-(-size // BLOCK), bool(sums))

    def check(self, start: int = 0, stop: int | None = None) -> None:
        """These bytes, or all."""
        size = len(self.content)
        last = min(size if stop is None else stop, size) - 1
        if self.check_blocks(np.arange(max(start, 0) // BLOCK, last // BLOCK + 1)):
            self.content.madvise(mmap.MADV_DONTNEED)  # or they would count as this process's memory

    def check_blocks(self, blocks: Array) -> bool:
        """Whether any was new."""
        fresh = set(blocks[self.unchecked[blocks]].tolist())
        for block in sorted(fresh):
            if not self._matches(block):
                raise Damaged(self.path, f"wrong checksum after byte {block * BLOCK:,}")
            self.unchecked[block] = False
        return bool(fresh)

    def forget_checks(self) -> None:
        self.unchecked[: len(self._expected)] = True

    def _matches(self, block: int) -> bool:
        content = memoryview(self.content)[block * BLOCK : (block + 1) * BLOCK]
        return bool(zlib.crc32(content) == self._expected[block])


class CheckedColumn(NDArrayOperatorsMixin):
    """Stands in for a file's array of one row or more, and checks its blocks as they are read.

    Taking rows and searching check a few blocks. Any other use checks the whole column.
    """

    def __init__(self, values: Array, file: MappedFile, offset: int) -> None:
        self._values, self._file, self._offset = values, file, offset
        self.dtype = values.dtype

    def __len__(self) -> int:
        return len(self._values)

    def __getitem__(self, rows: Any) -> Any:
        if isinstance(rows, tuple):
            return self._whole()[rows]
        places = range(len(self))[rows] if isinstance(rows, slice) else np.ravel(rows)
        if len(places) > FEW_ROWS or np.asarray(places).dtype.kind == "b":
            return self._whole()[rows]
        self._check(np.asarray(places))
        return self._values[rows]

    def searchsorted(self, wanted: Any, side: Any = "left", sorter: Any = None) -> Any:
        """Damage may lead the search astray, but a place between two sound rows is right."""
        if sorter is not None:
            return self._whole().searchsorted(wanted, side, np.asarray(sorter))
        places = self._values.searchsorted(wanted, side)
        self._check(np.clip([places - 1, places], 0, len(self) - 1))
        return places

    def __array__(self, dtype: Any = None, copy: bool | None = None) -> Array:
        return np.asarray(self._whole(), dtype, copy=copy)

    def __array_ufunc__(self, ufunc: Any, method: str, *inputs: Any, **options: Any) -> Any:
        plain = (np.asarray(each) if isinstance(each, CheckedColumn) else each for each in inputs)
        return getattr(ufunc, method)(*plain, **options)

    def take(self, rows: Any) -> Any:
        return self[np.asarray(rows)]

    def guard(self) -> tuple[object, ...]:
        """For a reader in C: the values, which blocks are unchecked, the values' place among those,
        and what to call with a row before it reads one."""
        unchecked = self._file.unchecked
        return self._values, unchecked, self._offset, BLOCK, lambda row: self._check(np.array(row))

    def __getattr__(self, name: str) -> Any:
        return getattr(self._whole(), name)

    def _whole(self) -> Array:
        self._file.check(self._offset, self._offset + self._values.nbytes)
        return self._values

    def _check(self, rows: Array) -> None:
        size = self.dtype.itemsize
        starts = self._offset + rows.astype(np.int64).ravel() % len(self) * size
        self._file.check_blocks(np.concatenate([starts, starts + size - 1]) // BLOCK)
