import subprocess
import sys
import time
from contextlib import ExitStack, suppress

import psutil
import pytest

from hopfleet.core.errors import HopfleetError
from hopfleet.fleet.one_round import running_processes
from hopfleet.lab.emulator.cluster import Emulator
from tests.support.lab import tiny

PATIENCE_S = 240


class Site:
    """An emulated network, its input files, and `hopfleet` commands run in their directory."""

    def __init__(self, directory, stack, network=None):
        self.directory, self._stack = directory, stack
        self.network = network or tiny()
        self.network.save(directory / "network")
        self.emulator = stack.enter_context(Emulator(directory / "network"))
        self.network.write_inputs(directory, self.emulator.gateways)

    def start(self, *arguments, under=(), program=("-m", "hopfleet"), **options):
        command = [*under, sys.executable, *program, *arguments]
        process = subprocess.Popen(command, cwd=self.directory, text=True, **options)
        self._stack.enter_context(process)
        self._stack.callback(process.kill)
        return process

    def run(self, *arguments, status=0):
        """What it printed, or its complaint unless it is meant to succeed. None is any status."""
        process = self.start(*arguments, stdout=subprocess.PIPE, stderr=subprocess.PIPE)
        out, err = process.communicate(timeout=PATIENCE_S)
        assert status in (None, process.returncode), err
        assert "Traceback" not in err
        return out if status == 0 else err

    def small_disk(self, name, megabytes):
        """Mount one. Return a file that, once `fill`ed, leaves it no room."""
        (path := self.directory / name).mkdir(parents=True)
        if subprocess.run(
            ["mount", "-t", "tmpfs", f"-osize={megabytes}m", "none", path]
        ).returncode:
            pytest.skip("needs the right to mount")
        self._stack.callback(subprocess.run, ["umount", "--lazy", path])
        return path / "ballast"

    def make_read_only(self, path):
        subprocess.run(["mount", "--bind", "-oro", path, path], check=True)
        self._stack.callback(subprocess.run, ["umount", "--lazy", path])

    def fill(self, ballast):
        with suppress(OSError), ballast.open("ab", buffering=0) as file:
            while True:
                file.write(bytes(1 << 20))

    def eventually(self, attempt):
        """The first outcome of `attempt()` that is true, and no refusal."""
        deadline = time.monotonic() + PATIENCE_S
        while True:
            try:
                if outcome := attempt():
                    return outcome
            except HopfleetError as error:
                outcome = error
            assert time.monotonic() < deadline, outcome
            time.sleep(0.05)

    def pid_of(self, name):
        """Of a process of `hopfleet map --state=state` whose name ends so, once there is one."""

        def listed():
            processes = running_processes(self.directory / "state")
            return next((each.pid for each in processes if each.name.endswith(name)), None)

        return self.eventually(listed)

    def wait_until_gone(self, processes):
        def gone(process):
            try:
                return not process.is_running() or process.status() == psutil.STATUS_ZOMBIE
            except psutil.NoSuchProcess:
                return True

        self.eventually(lambda: all(map(gone, processes)))


@pytest.fixture
def site(tmp_path):
    with ExitStack() as stack:
        yield Site(tmp_path, stack)
