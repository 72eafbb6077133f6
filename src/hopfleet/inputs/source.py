"""An open input file, which knows where it is for the sake of messages."""

import io
import json
import logging
from collections import Counter
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from pathlib import Path

from hopfleet.core.errors import HopfleetError, InputError
from hopfleet.core.labels import MAX_LABELS
from hopfleet.inputs.archives import unpacked

BLOCK = 1 << 15  # characters read at a time, and then the rest of the line
MAX_LINE = 1 << 16  # characters; bgpdump lines with many communities reach a few thousand

log = logging.getLogger(__package__)


class Source:
    """`position` is the number of the line, or of the binary record, being read."""

    def __init__(
        self, path: Path, stream: io.BufferedReader, labels: dict[str, str] | None = None
    ) -> None:
        self.labels = labels  # to which the file's are added, if they are wanted
        self.path = path
        self.stream = stream
        self.unit = "line"
        self.position = 0
        self.notes: Counter[str] = Counter()
        # Offered each block and the number of its first line. `lines` leaves out those it takes.
        self.shortcut: Callable[[str, int], bool] | None = None

    def lines(self) -> Iterator[str]:
        """The lines that are not blank, each with a newline."""
        encoding = json.detect_encoding(self.stream.peek())
        with io.TextIOWrapper(self.stream, encoding, errors="replace") as text:
            done = 0
            while block := text.read(BLOCK):
                tail = text.readline(MAX_LINE)
                if len(tail) == MAX_LINE:
                    self.position = done + block.count("\n") + 1
                    raise ValueError(f"the line is longer than {MAX_LINE:,} characters")
                block = (block + tail).removesuffix("\n") + "\n"
                if "\0" in block:
                    self.position = done + block.count("\n", 0, block.index("\0")) + 1
                    raise ValueError("the file holds zero bytes, so it is damaged or is not text")
                if not (self.shortcut and self.shortcut(block, done + 1)):
                    for self.position, line in enumerate(io.StringIO(block), done + 1):
                        if line.strip(' \t\n\xa0,;|"'):
                            yield line
                done += block.count("\n")

    def label(self, key: str, label: str) -> None:
        """The first stands."""
        if label and self.labels is not None:
            self.labels.setdefault(key, label)
            if len(self.labels) > MAX_LABELS:
                raise ValueError(f"more than {MAX_LABELS:,} labels")

    def error(self, cause: object) -> InputError:
        place = f", {self.unit} {self.position}" if self.position else ""
        return InputError(f"{self.path}{place}: {cause}")


@contextmanager
def opened(path: Path, labels: dict[str, str] | None = None) -> Iterator[Source]:
    """Open a plain or compressed file. A ValueError is blamed on the current position."""
    try:
        with unpacked(path) as stream:
            source = Source(path, stream, labels)
            try:
                yield source
            except ValueError as error:
                raise source.error(error) from None
    except HopfleetError:
        raise
    except Exception as error:  # the decompressors' errors have no narrower common base
        cause = getattr(error, "strerror", None) or error
        raise InputError(f"{path}: cannot be read: {cause}") from error
    for note, count in source.notes.items():
        log.warning("%s: %s: %d", path, note, count)
