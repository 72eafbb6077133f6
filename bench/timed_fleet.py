"""`hopfleet`, with agents that time each result from when they have it until they hear it is saved.

    python -m bench.timed_fleet DIR map ...

Each agent appends the seconds, as float32, to a file in DIR.
"""

import sys
from array import array
from collections import deque
from pathlib import Path

import numpy as np

from hopfleet.agent import process
from hopfleet.agent.links import clock
from hopfleet.agent.session import Session
from hopfleet.cli import main


class _Stamped(list):
    def __init__(self):
        self.times = deque()

    def append(self, result):
        self.times.append(clock())
        super().append(result)


def time_saves(directory: Path) -> None:
    class Timed(Session):
        def __init__(self, *arguments):
            super().__init__(*arguments)
            self.unsaved = _Stamped()
            self._file = (directory / self.vantage).open("ab", buffering=0)

        def accept(self, grant, now, held_s):
            probes, saved = super().accept(grant, now, held_s)
            if saved:
                self._file.write(array("f", [now - self.unsaved.times.popleft() for _ in saved]))
            return probes, saved

    process.Session = Timed


def take_times(directory: Path) -> np.ndarray:
    """Those noted since the last call."""
    times = [np.empty(0, np.float32)]
    for path in directory.iterdir():
        times.append(np.fromfile(path, np.float32))
        path.write_bytes(b"")
    return np.concatenate(times)


if __name__ == "__main__":
    time_saves(Path(sys.argv.pop(1)))
    main()
