"""`hopfleet serve`, for as long as a block lasts."""

import subprocess
import sys
from collections.abc import Iterator
from contextlib import contextmanager

from hopfleet.coordinator.processes import die_with_parent


@contextmanager
def serving(api: str, *sources: str) -> Iterator[None]:
    command = [sys.executable, "-m", "hopfleet", "serve", f"--listen={api}", *sources]
    with subprocess.Popen(command, stdout=subprocess.PIPE, preexec_fn=die_with_parent) as server:
        try:
            assert server.stdout
            server.stdout.readline()  # that it is serving
            yield
        finally:
            server.terminate()
