"""The five promises, on real processes."""

import json
import os
import shlex
import shutil
import subprocess
import sys
import time
from contextlib import ExitStack, contextmanager
from pathlib import Path

import pytest

from hopfleet.lab.audit import audit
from hopfleet.lab.emulator.cluster import Emulator
from hopfleet.lab.faults import Evidence, Injector, Readers, check, injector
from hopfleet.lab.faults.injector import Kind
from hopfleet.lab.faults.promises import CHECKERS
from hopfleet.lab.serving import serving
from hopfleet.net import free_addresses
from tests.support.etcd import needs_etcd
from tests.support.lab import tiny

SAVED, BUDGETS, TARGETS, READERS, OVERLOAD = CHECKERS
ROUND_LIMIT_S = 600
STILL_S = 60  # without faults, at a tenth of the usual budget
PRIVATE_MOUNTS = "unshare", "--map-root-user", "--mount"

# Each fault waits for new receipts, so it meets a fleet that has got over the last one. The two
# replicas that lose their disks are far apart, to leave the first time to catch up.
SCRIPT = [
    (Kind.WIPE, "coordinator"),
    (Kind.PAUSE, "shard"),
    (Kind.KILL, "agent"),
    (Kind.ROLL_BACK, "control"),
    (Kind.KILL, "keeper"),
    (Kind.PAUSE_TREE, "coordinator"),
    (Kind.PAUSE, "agent"),
    (Kind.KILL, "shard"),
    (Kind.PAUSE_TREE, "control"),
    (Kind.ROLL_BACK, "coordinator"),
    (Kind.WIPE, "control"),
    (Kind.KILL, "api"),
    (Kind.PAUSE, "helper"),
]


class Fleet:
    """Rounds of `hopfleet map` on one state directory, watched from outside."""

    def __init__(self, directory, network, emulator, readers, api):
        self.directory, self.network, self.emulator = directory, network, emulator
        self.readers, self.api = readers, api
        self.state = directory / "state"
        self.maps = []

    @property
    def receipts(self):
        return self.directory / f"receipts-{len(self.maps)}"

    @property
    def out(self):
        return self.directory / f"map-{len(self.maps)}"

    @contextmanager
    def running(self, *options, flaw=None, under=()):
        program = [Path(__file__).with_name("broken_builds.py"), flaw] if flaw else ["-mhopfleet"]
        shape = self.network.shape
        command = [
            *(sys.executable, *program, "map", *options),
            *(
                f"--{name}={self.directory / name}.csv"
                for name in ("targets", "vantages", "routers")
            ),
            *(f"--rate={shape.rate}", f"--burst={shape.burst}", f"--api={self.api}"),
            *(f"--state={self.state}", f"--receipts={self.receipts}", f"--out={self.out}"),
        ]
        with subprocess.Popen([*under, *command]) as process:
            try:
                yield process
            finally:
                process.kill()

    def saves_more(self, process):
        """Wait for new receipts, and return False if the round ends first."""

        def size():
            return sum(path.stat().st_size for path in self.receipts.glob("*"))

        before, deadline = size(), time.monotonic() + ROUND_LIMIT_S
        while size() == before and process.poll() is None:
            assert time.monotonic() < deadline, "the round is stuck"
            time.sleep(0.02)
        return process.poll() is None

    def finish(self, process):
        """The verdicts on the promises that were not kept."""
        assert process.wait(ROUND_LIMIT_S) == 0
        self.counters = self.emulator.counters()
        with serving(self.api, f"--state={self.state}"):
            self.readers.wait_for(self.out)
        targets, readings = self.directory / "targets.csv", list(self.readers.readings)
        verdicts = check(
            Evidence(targets, self.receipts, self.out, self.counters, readings, self.maps)
        )
        self.maps.append(self.out)
        self.emulator.reset()
        return {verdict.promise: str(verdict) for verdict in verdicts if not verdict.kept}

    def assert_all_is_well(self, process):
        assert self.finish(process) == {}
        score = audit(self.network, self.maps[-1], self.counters)
        assert score.targets.last_hops.share == 1
        assert score.links.false == score.false_silent_hops == score.targets.wrong_ends == 0


@pytest.fixture
def make_fleet(tmp_path):
    with ExitStack() as stack:

        def make(network):
            network.save(tmp_path / "network")
            emulator = stack.enter_context(Emulator(tmp_path / "network"))
            network.write_inputs(tmp_path, emulator.gateways)
            (api,) = free_addresses(1)
            return Fleet(tmp_path, network, emulator, stack.enter_context(Readers(api)), api)

        yield make


@pytest.mark.parametrize("control", ["embedded", pytest.param("etcd", marks=needs_etcd)])
@pytest.mark.longest
def test_the_promises_hold_under_every_kind_of_fault(make_fleet, monkeypatch, control):
    monkeypatch.setattr(injector, "PAUSE_S", (5, 5))  # longer than a role lease
    fleet, options = make_fleet(tiny()), (f"--control={control}", "--shards=2")

    with fleet.running(*options) as process:  # and then the whole fleet is killed
        assert all(fleet.saves_more(process) for _ in range(10))
    with fleet.running(*options) as process:
        fleet.assert_all_is_well(process)

    script = list(SCRIPT)
    while script:  # in later rounds, so that readers have a version to go back from
        with fleet.running(*options) as process:
            striker = Injector(fleet.state, process.pid, seed=0)
            while script and fleet.saves_more(process):
                kind, role = script[0]
                names = sorted(each.name for each in striker.listing() if each.role == role)
                if striker.strike(kind, names[:1], after_s=1):
                    del script[0]
            fleet.assert_all_is_well(process)


def test_a_killed_builder_costs_only_time(make_fleet):
    fleet = make_fleet(tiny())
    striker = None
    while not (striker and striker.faults):  # a builder can be over before it is listed
        with fleet.running() as process:
            striker = Injector(fleet.state, process.pid, seed=0)
            while process.poll() is None and not striker.faults:
                if names := [each.name for each in striker.listing() if each.role == "builder"]:
                    striker.strike(Kind.KILL, names)
                time.sleep(0.02)
            fleet.assert_all_is_well(process)


def copy_out_at_the_end(process, disks):
    """Its private mounts would go with it, unless their namespace is held open."""
    with Path(f"/proc/{process.pid}/ns/mnt").open("rb"), ExitStack() as stack:
        stack.callback(os.close, root := os.open(f"/proc/{process.pid}/root", os.O_RDONLY))
        process.wait(ROUND_LIMIT_S)
        for disk in disks:
            shutil.copytree(f"/proc/self/fd/{root}{disk}/store", disk / "store")


def test_a_leader_whose_disk_fills_gives_way(make_fleet):
    if subprocess.run([*PRIVATE_MOUNTS, "true"]).returncode:
        pytest.skip("no user namespaces")
    fleet = make_fleet(tiny())
    disks = {f"coordinator-{n}": fleet.state / f"coordinator-{n}" for n in range(3)}
    for disk in disks.values():
        disk.mkdir(parents=True)
    mounts = [f"mount -t tmpfs -o size=300m disk {shlex.quote(str(d))}" for d in disks.values()]
    under = [*PRIVATE_MOUNTS, "sh", "-c", " && ".join([*mounts, 'exec "$@"']), "sh"]
    with fleet.running(under=under) as process:
        assert fleet.saves_more(process)
        records = map(json.loads, (fleet.state / "fleet.log").read_text().splitlines())
        leader = next(each["process"] for each in records if each["message"].startswith("leading"))
        filler = Path(f"/proc/{process.pid}/root{disks[leader]}/filler")
        with pytest.raises(OSError, match="No space"), filler.open("wb", buffering=0) as file:
            for _ in range(400):
                file.write(bytes(1 << 20))
        copy_out_at_the_end(process, disks.values())
        fleet.assert_all_is_well(process)


@pytest.mark.longest
def test_under_overload_the_round_runs_late(make_fleet):
    """It may be late, but it must never stand still."""
    fleet = make_fleet(tiny(rate=10.0, burst=5))
    with fleet.running() as process:
        began = saved_at = time.monotonic()
        is_running = True
        while is_running:
            is_running = fleet.saves_more(process)
            assert time.monotonic() < saved_at + STILL_S, "the round stood still"
            saved_at = time.monotonic()
            assert saved_at < began + ROUND_LIMIT_S
        fleet.assert_all_is_well(process)


@pytest.mark.longest
def test_the_checkers_catch_a_build_that_ignores_budgets(make_fleet):
    fleet = make_fleet(tiny(rate=20.0, burst=3))
    with fleet.running(flaw="ignore_budgets") as process:
        assert fleet.finish(process).keys() == {BUDGETS, OVERLOAD}


@pytest.mark.parametrize(
    ("flaw", "promise"),
    [
        ("keep_to_the_schedule", OVERLOAD),
        # Cutting these rounds short too saves a minute each.
        ("keep_to_the_schedule,acknowledge_without_saving", SAVED),
        ("keep_to_the_schedule,drop_a_target", TARGETS),
        ("keep_to_the_schedule,serve_from_a_stale_replica", READERS),
    ],
)
def test_each_checker_catches_a_broken_build(make_fleet, flaw, promise):
    fleet = make_fleet(tiny())
    for _ in range(2 if promise == READERS else 1):
        with fleet.running(flaw=flaw) as process:
            broken = fleet.finish(process)
    assert broken.keys() == {promise, OVERLOAD}
    assert "BROKEN" in broken[promise]
