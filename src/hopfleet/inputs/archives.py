"""Compressed files, read whole or refused."""

import bz2
import io
import lzma
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from pathlib import Path
from typing import Any

from xopen import xopen


@contextmanager
def unpacked(path: Path) -> Iterator[io.BufferedReader]:
    with path.open("rb") as file, xopen(file, "rb", threads=0) as stream:
        if stream is not file and not file.peek():
            raise EOFError("the archive is empty")
        if isinstance(stream, bz2.BZ2File):
            yield io.BufferedReader(_Streams(file, bz2.BZ2Decompressor))
        elif isinstance(stream, lzma.LZMAFile):
            yield io.BufferedReader(_Streams(file, lzma.LZMADecompressor))
        else:
            yield io.BufferedReader(stream)  # type: ignore[arg-type]


class _Streams(io.RawIOBase):
    """Python's own readers take a later stream that is damaged for the end of the file."""

    def __init__(
        self,
        file: io.BufferedReader,
        new: Callable[[], bz2.BZ2Decompressor | lzma.LZMADecompressor],
    ) -> None:
        self._file, self._new = file, new
        self._stream = new()

    def readable(self) -> bool:
        return True

    def readinto(self, buffer: Any) -> int:
        while True:
            if self._stream.eof:
                if not (packed := self._next_stream()):
                    return 0
                self._stream = self._new()
            elif not self._stream.needs_input:
                packed = b""
            elif not (packed := self._file.read1()):
                raise EOFError("the archive is cut short")
            if plain := self._stream.decompress(packed, len(buffer)):
                buffer[: len(plain)] = plain
                return len(plain)

    def _next_stream(self) -> bytes:
        """xz allows zeros between streams. At the end they may stand for one that was lost."""
        packed = self._stream.unused_data or self._file.read1()
        while packed and not (packed := packed.lstrip(b"\0")):
            if not (packed := self._file.read1()):
                raise EOFError("the archive ends in zeros")
        return packed
