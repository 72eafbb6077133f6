"""Run an emulator's hosts as child processes on this machine."""

import subprocess
import sys
import threading
from contextlib import ExitStack
from pathlib import Path
from typing import Self

from hopfleet.core.errors import HopfleetError
from hopfleet.lab.emulator.control import Hosts, serve
from hopfleet.lab.emulator.host import Host
from hopfleet.lab.emulator.network import Network
from hopfleet.lab.emulator.sockets import Sockets, resolve


class Emulator(Hosts):
    """A context manager. The hosts take free loopback ports, and end with their parent."""

    def __init__(self, network_dir: Path, hosts: int = 1) -> None:
        super().__init__([])
        self._directory, self._count = network_dir, hosts
        self.processes: list[subprocess.Popen[str]] = []

    def __enter__(self) -> Self:
        Network.load(self._directory)  # so that a bad directory is reported here, and once
        with ExitStack() as started:
            self.processes = [self._spawn(started) for _ in range(self._count)]
            self.gateways = [_read_line(process) for process in self.processes]
            for process in self.processes:
                print(*self.gateways, file=process.stdin, flush=True)
            for process in self.processes:
                _read_line(process)
            self._stop = started.pop_all()
        return self

    def __exit__(self, *_: object) -> None:
        self._stop.close()

    def _spawn(self, started: ExitStack) -> "subprocess.Popen[str]":
        process = subprocess.Popen(
            [sys.executable, "-m", __name__, self._directory],
            stdin=subprocess.PIPE,
            stdout=subprocess.PIPE,
            text=True,
            process_group=0,  # Ctrl-C is for the parent, which may still want the counters
        )
        started.enter_context(process)
        started.callback(process.kill)
        return process


def _read_line(process: "subprocess.Popen[str]") -> str:
    assert process.stdout
    if not (line := process.stdout.readline()):
        raise HopfleetError(f"an emulator host ended with status {process.wait()} as it started")
    return line.strip()


def _run_child(network_dir: Path) -> None:
    """Say our address, learn everybody's, say when we are ready, and stop when stdin closes."""
    sockets, stop = Sockets(("127.0.0.1", 0)), threading.Event()
    print(*sockets.endpoint, sep=":", flush=True)
    if not (gateways := sys.stdin.readline().split()):
        return
    host = Host(Network.load(network_dir), sockets, [resolve(gateway) for gateway in gateways])

    def watch_parent() -> None:
        sys.stdin.read()
        stop.set()

    threading.Thread(target=watch_parent, daemon=True).start()
    print("ready", flush=True)
    serve(host, sockets, stop)


if __name__ == "__main__":
    _run_child(Path(sys.argv[1]))
