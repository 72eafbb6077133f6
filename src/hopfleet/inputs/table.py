"""Tables as people save them: any common separator, any column order, a title on top."""

import csv
import re
from collections.abc import Iterator, Mapping, Sequence
from itertools import chain
from operator import itemgetter
from typing import TypeAlias

from hopfleet.inputs.source import Source

MAX_TITLE_LINES = 50
SEPARATORS = ",;\t| "

Columns: TypeAlias = Mapping[str, Sequence[str]]  # each name, with the others that it goes by

_ADDRESS = re.compile(r"::|(:[0-9a-f]+){7}|\d+(\.\d+){3}/", re.IGNORECASE)


class Table:
    """Finds the header, which is the first line to name all of `required` and some column.

    Without one, `found` is false and `lines` still holds the whole file.
    """

    def __init__(self, source: Source, columns: Columns, required: Sequence[str] = ()) -> None:
        self._source = source
        self._columns = columns
        self._required = required
        self.separator = ","
        self._header: list[str] = []
        self.lines = source.lines()
        above = []
        for line in self.lines:
            above.append((source.position, line))
            # Nothing that looks like data is ever dropped as a title.
            if _ADDRESS.search(line) or len(above) > MAX_TITLE_LINES:
                break
            if self._take_header(line):
                return
        self.lines = chain(self._replay(above), self.lines)

    @property
    def found(self) -> bool:
        return bool(self._header)

    @property
    def width(self) -> int:
        return len(self._header)

    @property
    def places(self) -> list[int]:
        """Where each of `columns` stands in a row, or -1."""
        return [self._index(name) for name in self._columns]

    @property
    def ignored(self) -> list[str]:
        """The header's other columns."""
        places = self.places
        return [name for place, name in enumerate(self._header) if name and place not in places]

    def rows(self) -> Iterator[Sequence[str]]:
        """Cells in the order of `columns`, not yet stripped; an absent one is empty."""
        if not self.found:
            self._source.position = 0
            raise ValueError(f"no header with the columns {', '.join(self._required)}")
        width, pick = self.width, itemgetter(*self.places)
        try:
            for cells in csv.reader(self.lines, delimiter=self.separator, skipinitialspace=True):
                if len(cells) != width:
                    if "".join(cells[width:]).strip():
                        raise ValueError(f"{len(cells)} fields, but the header has {width}")
                    cells = (cells + [""] * width)[:width]
                cells.append("")  # at place -1
                yield pick(cells)
        except csv.Error as error:
            raise ValueError(f"{error}; is a quote left open?") from None

    def _take_header(self, line: str) -> bool:
        for separator in SEPARATORS:
            cells = next(csv.reader([line.rstrip()], delimiter=separator, skipinitialspace=True))
            self._header = [re.sub(r"[\s_-]+", " ", cell).strip().lower() for cell in cells]
            named = {name for name in self._columns if self._index(name) >= 0}
            # A title has spaces too, so a header split at them must consist of columns alone.
            is_title = separator == " " and len(named) < len(cells)
            if named and named.issuperset(self._required) and not is_title:
                self.separator = separator
                return True
        self._header = []
        return False

    def _index(self, name: str) -> int:
        for spelling in (name, *self._columns[name]):
            if self._header.count(spelling) > 1:
                raise ValueError(f"two columns are named {spelling!r}")
            if spelling in self._header:
                return self._header.index(spelling)
        return -1

    def _replay(self, lines: list[tuple[int, str]]) -> Iterator[str]:
        for self._source.position, line in lines:
            yield line
