"""Structured logs: one JSON object a line."""

import logging
import multiprocessing
from contextlib import suppress
from datetime import UTC, datetime
from pathlib import Path

import msgspec


class JsonFormatter(logging.Formatter):
    def format(self, record: logging.LogRecord) -> str:
        entry = {
            "time": datetime.fromtimestamp(record.created, UTC).isoformat(timespec="milliseconds"),
            "level": record.levelname.lower(),
            "process": record.processName,
            "logger": record.name,
            "message": record.getMessage(),
        }
        if record.exc_info:
            entry["traceback"] = self.formatException(record.exc_info)
        return msgspec.json.encode(entry).decode()


class _SharedFile(logging.Handler):
    """Opens the file for each record, because forked children close what they inherit."""

    def __init__(self, path: Path) -> None:
        super().__init__()
        self._path = path

    def emit(self, record: logging.LogRecord) -> None:
        with suppress(OSError), self._path.open("ab", buffering=0) as file:  # as on a full disk
            file.write(self.format(record).encode() + b"\n")


def log_to_stderr(process: str) -> None:
    """For a service, whose manager keeps its output."""
    multiprocessing.current_process().name = process
    handler = logging.StreamHandler()
    handler.setFormatter(JsonFormatter())
    logging.basicConfig(level=logging.INFO, handlers=[handler], force=True)


def log_to_file(path: Path) -> None:
    """Keep the last run's log beside it. Errors, and remarks on input files, also go to stderr."""
    multiprocessing.current_process().name = "supervisor"
    if path.exists():
        path.replace(path.with_suffix(".previous.log"))
    file, terminal = _SharedFile(path), logging.StreamHandler()
    file.setFormatter(JsonFormatter())
    terminal.setFormatter(logging.Formatter("hopfleet: %(message)s"))
    terminal.addFilter(lambda r: r.levelno >= logging.ERROR or r.name.startswith("hopfleet.inputs"))
    logging.basicConfig(level=logging.INFO, handlers=[file, terminal], force=True)
