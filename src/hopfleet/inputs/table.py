"""Tables as people save them: any common separator, any column order, a title on top.

A row that can be read in two ways is refused.
"""

import csv
import re
from collections.abc import Iterator, Mapping, Sequence
from itertools import chain
from operator import itemgetter
from typing import TypeAlias

from hopfleet.core.labels import tidied
from hopfleet.inputs.fields import IPV6, quote
from hopfleet.inputs.source import MAX_LINE, Source

MAX_TITLE_LINES = 50
SEPARATORS = ",;\t| "

Columns: TypeAlias = Mapping[str, Sequence[str]]  # each name, with the others that it goes by

PREFIX_NAMES = "prefixes", "ipv6 prefix", "network", "cidr", "subnet", "target", "destination"
LENGTH_NAMES = "len", "prefix length", "prefix len", "prefixlen", "mask", "netmask"
ADDRESS_NAMES = "ip", "ipv6", "addr", "ip address", "ipv6 address"

_NAMES = ("name", "router", "vantage")  # columns in which a # may be part of the value
_COMMENT = re.compile(r'\s*("?#(?![,;|"])|; )')  # a header may begin with a column named #
_FAILED_FORMULA = re.compile(r"#([^\sa-z:]*[/!?][^\sa-z:]*|NV|N/A.*|##+)")  # as #REF!
_IPV4 = re.compile(r"\d{1,3}(\.\d{1,3}){3}")
_REMARK = re.compile(r"(?<=\s)#(?=\s)")


class Table:
    """The header is the last line above the data to name all of `required`, or of `or_else`.

    Without one, `header` is empty and `lines` still holds the whole file.
    """

    def __init__(
        self,
        source: Source,
        columns: Columns,
        required: Sequence[str],
        or_else: Sequence[str] = (),
        spare: Sequence[Columns] = (),
    ) -> None:
        self._spare = spare  # names that count only where a column has none of the earlier ones
        self._source, self._columns, self._required = source, columns, required
        self.separator = ","
        self.header: list[str] = []
        self.cells: list[str] = []  # all of the latest row
        self.lines = source.lines()
        below: list[tuple[int, str]] = []
        header_at = 0
        for line in self.lines:
            is_comment = _COMMENT.match(line)
            if is_comment and not self.header:
                continue
            below.append((source.position, line))
            # Nothing that looks like data is ever dropped as a title.
            if len(below) > MAX_TITLE_LINES or (not is_comment and IPV6.search(line)):
                break
            if not is_comment and self._take_header(line, required, or_else):
                below, header_at = [], source.position
        self.lines = chain(self._replay(below), self.lines)
        source.position = header_at
        self.places = [self._place(name) for name in columns]  # -1 for an absent one
        self._read = dict(zip(self.places, columns, strict=True))

    @property
    def ignored(self) -> list[str]:
        return [name for at, name in enumerate(self.header) if name and at not in self._read]

    def label(self, *headings: str) -> str:
        """The latest row's first cell under one of these that is not empty."""
        cells = (self.cells[self.header.index(each)] for each in headings if each in self.header)
        return next(filter(None, map(tidied, cells)), "")

    def unread(self) -> Iterator[tuple[str, str]]:
        """The latest row's ignored cells, after their headings. A data frame's index is none."""
        for at, name in enumerate(self.header):
            if at not in self._read and any(self.header[: at + 1]):
                yield name, self.cells[at]

    def rows(self) -> Iterator[Sequence[str]]:
        """Cells in the order of `columns`, not yet stripped; an absent one is empty."""
        if not self.header:
            raise ValueError(f"no header with the columns {', '.join(self._required)}")
        width, pick = len(self.header), itemgetter(*self.places)
        # Columns before the first name are a data frame's index.
        unnamed = [at for at in range(width) if not self.header[at] and any(self.header[:at])]
        comment_marks = ("#", '"#') if self.separator == ";" else ("#", '"#', ";")
        for line in self.lines:
            if line.lstrip().startswith(comment_marks) and self._is_comment(line.lstrip()):
                continue
            cells = self._split(self._without_remark(line) if "#" in line else line)
            if cells[-1].endswith("\n"):
                cells = self._join(line)
            if "".join(cells[width:]).strip():
                raise ValueError(f"{len(cells)} fields, but the header has {width}")
            self.cells = cells = cells[:width] + [""] * (width + 1 - len(cells[:width]))
            for at in unnamed:
                cell = cells[at].strip()  # right of all that is read, it may be a note
                if cell and (at < max(self.places) or cell[0].isdigit() or IPV6.match(cell)):
                    raise ValueError(f"{quote(cell)} is in column {at + 1}, which has no name")
            yield pick(cells)

    def _split(self, line: str, separator: str = "") -> list[str]:
        """The last cell ends in a newline if its quote is still open."""
        reader = csv.reader([line], delimiter=separator or self.separator, skipinitialspace=True)
        return next(reader) or [""]

    def _join(self, row: str) -> list[str]:
        """A quoted cell may hold line breaks, but nothing that could be a row."""
        source = self._source
        start, shortcut, source.shortcut = source.position, source.shortcut, None
        for line in self.lines:
            if IPV6.search(line) or len(row := row + line) > MAX_LINE:
                break
            if not (cells := self._split(row))[-1].endswith("\n"):
                source.shortcut = shortcut
                return cells
        source.position = start
        raise ValueError("a quote is left open; close it on this line")

    def _is_comment(self, line: str) -> bool:
        """Whether a line that begins like a comment is one, or else a row."""
        cells = self._split(line)
        if not any(IPV6.match(cells[at].strip()) for at in self._read if 0 < at < len(cells)):
            return True
        if line[0] == '"':
            return False
        first = self._read.get(0)
        cell = cells[0].strip()
        # Other languages' errors are plain words in capitals, which only a name could be too.
        is_word = first not in _NAMES and cell.isupper() and cell[1:].replace("_", "").isalpha()
        if _FAILED_FORMULA.fullmatch(cell) or (line[0] == "#" and is_word):
            raise ValueError(f"{quote(cells[0])} is a spreadsheet's error; mend or empty the cell")
        if line[0] == "#" and (first is None or (first in _NAMES and line[1].isdigit())):
            raise ValueError(f"{quote(cells[0])} may begin a comment or a row; quote or delete it")
        return True

    def _without_remark(self, line: str) -> str:
        """A remark begins at ` # `, unless that is in quotes or further columns follow."""
        for mark in _REMARK.finditer(line):
            head = line[: mark.start()]
            *before, cell = self._split(head + "\n")
            more = len(before) + 1 < len(self.header) and self.separator in line[mark.end() :]
            if cell.endswith("\n") or (more and self.separator != " "):
                continue
            if cell.strip() and self._read.get(len(before)) in _NAMES:
                raise ValueError(
                    f"the # after {quote(cell.strip())} may begin a comment; quote the name"
                )
            return head
        return line

    def _take_header(self, line: str, *wanted: Sequence[str]) -> bool:
        for separator in SEPARATORS:
            cells = self._split(line.rstrip(), separator)
            header = [re.sub(r"[\s_-]+", " ", cell).strip().lower() for cell in cells]
            named = {name for name in self._columns if self._headings(name, header)}
            # A title has spaces too, so a header split at them must consist of columns alone.
            is_title = separator == " " and len(named) < len(cells)
            is_row = any(map(_IPV4.match, header))  # whose `type` may be `network`
            if not (is_title or is_row) and any(
                names and named.issuperset(names) for names in wanted
            ):
                self.separator, self.header = separator, header
                return True
        return False

    def _headings(self, name: str, header: list[str]) -> list[str]:
        others = (names.get(name, ()) for names in (self._columns, *self._spare))
        for spellings in (name,), *others:
            if found := [cell for cell in header if cell in spellings]:
                return found
        return []

    def _place(self, name: str) -> int:
        found = self._headings(name, self.header)
        if len(found) > 1:
            raise ValueError(f"two columns, {found[0]!r} and {found[1]!r}, could be {name!r}")
        return self.header.index(found[0]) if found else -1

    def _replay(self, lines: list[tuple[int, str]]) -> Iterator[str]:
        for self._source.position, line in lines:
            yield line
