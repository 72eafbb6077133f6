"""Clients that keep asking for the latest map, and record what they are served."""

import hashlib
import http.client
import threading
import time
from collections.abc import Sequence
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing, suppress
from dataclasses import dataclass, field
from pathlib import Path
from typing import Any, Self

import msgspec

READERS = 2
EVERY_S = 0.05
TIMEOUT_S = 5.0
LAST_DOWNLOAD_S = 30.0
DOWNLOAD_EVERY = 20  # readings, and at once when the version changes
DOWNLOADED = "destinations.parquet", "links.parquet"


@dataclass(frozen=True)
class Reading:
    """One answer to GET /v1/maps/latest. A refusal or a timeout is no answer."""

    asked: float  # on the monotonic clock
    answered: float
    manifest: dict[str, Any] | None  # None for "there is no map yet"
    files: dict[str, str] = field(default_factory=dict)  # SHA-256, of that version's

    @property
    def version(self) -> int:
        return self.manifest["version"] if self.manifest else 0


def was_downloaded(version: int, readings: Sequence[Reading]) -> bool:
    return any(reading.files and reading.version == version for reading in readings)


class Readers:
    """`api` is HOST:PORT. They outlast the fleet's restarts, so one record can span rounds."""

    def __init__(self, api: str) -> None:
        self.readings: list[Reading] = []
        self.api = api
        self._stopping = threading.Event()

    def __enter__(self) -> Self:
        self._stopping.clear()
        self._pool = ThreadPoolExecutor(READERS)
        self._running = [self._pool.submit(self._run) for _ in range(READERS)]
        return self

    def __exit__(self, *_: object) -> None:
        self._stopping.set()
        self._pool.shutdown()
        for running in self._running:
            running.result()

    def wait_for(self, map_dir: Path) -> None:
        """Give them time to download it. A fleet that ends with its round leaves them none."""
        version = msgspec.json.decode((map_dir / "manifest.json").read_bytes())["version"]
        deadline = time.monotonic() + LAST_DOWNLOAD_S
        while not was_downloaded(version, self.readings) and time.monotonic() < deadline:
            time.sleep(EVERY_S)

    def _run(self) -> None:
        version = count = 0
        while not self._stopping.wait(EVERY_S):
            asked = time.monotonic()
            status, body = self._get("/v1/maps/latest")
            if status not in (200, 404):
                continue
            manifest = msgspec.json.decode(body) if status == 200 else None
            reading = Reading(asked, time.monotonic(), manifest)
            self.readings.append(reading)
            count += 1
            if manifest and (reading.version != version or count % DOWNLOAD_EVERY == 0):
                for name in DOWNLOADED:
                    status, body = self._get(f"/v1/maps/{reading.version}/files/{name}")
                    if status == 200:
                        reading.files[name] = hashlib.sha256(body).hexdigest()
            version = reading.version

    def _get(self, path: str) -> tuple[int | None, bytes]:
        connection = http.client.HTTPConnection(self.api, timeout=TIMEOUT_S)
        with closing(connection), suppress(OSError, http.client.HTTPException):
            connection.request("GET", path)
            response = connection.getresponse()
            return response.status, response.read()
        return None, b""
