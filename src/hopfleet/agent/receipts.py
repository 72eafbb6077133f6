"""An agent's own record of the hop results that it was told are saved."""

from contextlib import suppress
from pathlib import Path

import msgspec

from hopfleet.core import addresses
from hopfleet.core.probes import HOP_METHODS, Outcome, Result

MAX_LINE_BYTES = 4_096

_NO_HOP = (Outcome.NOT_SENT, Outcome.LATE, Outcome.UNSENDABLE, Outcome.COPY)
_encode_lines = msgspec.json.Encoder().encode_lines


class Receipt(msgspec.Struct, frozen=True):
    """A row of hops.parquet."""

    vantage: str
    target: str
    flow: int
    hop_limit: int
    responder: str | None
    rtt_ms: float | None
    time: float


def is_hop(result: Result) -> bool:
    return result.method in HOP_METHODS and result.outcome not in _NO_HOP and not result.live


def _receipts(vantage: str, results: list[Result]) -> list[Receipt]:
    return [
        Receipt(
            vantage,
            addresses.text(result.target),
            result.flow,
            result.hop_limit,
            addresses.text(result.responder) if result.responder else None,
            result.rtt_ms if result.responder else None,
            result.time,
        )
        for result in results
        if is_hop(result)
    ]


class ReceiptFile:
    """DIRECTORY/VANTAGE.jsonl, flushed at once, so that a killed agent loses no line."""

    def __init__(self, directory: Path, vantage: str) -> None:
        directory.mkdir(parents=True, exist_ok=True)
        self._vantage = vantage
        self._file = (directory / f"{vantage}.jsonl").open("a+b")
        # A kill can cut the last write short.
        start = self._file.seek(max(0, self._file.tell() - MAX_LINE_BYTES))
        self._file.truncate(start + self._file.read().rfind(b"\n") + 1)

    def append(self, results: list[Result]) -> None:
        try:
            self._file.write(_encode_lines(_receipts(self._vantage, results)))
            self._file.flush()
        except OSError as error:
            raise OSError(error.errno, error.strerror, self._file.name) from None

    def close(self) -> None:
        with suppress(OSError):  # only what `append` has failed to write
            self._file.close()
