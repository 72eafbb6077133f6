"""Workers, as real processes, come and go while a round runs."""

import os
import shutil
import signal
import threading
import time
from contextlib import ExitStack, contextmanager, suppress
from functools import partial
from pathlib import Path

import psutil
import pytest

from hopfleet.control.role_lease import TERM_S
from hopfleet.coordinator import calls
from hopfleet.coordinator.processes import kill
from hopfleet.coordinator.state import KEEPERS, PAIRED_FROM
from tests.fleet.conftest import Site
from tests.fleet.flawed import SLOW_START_S
from tests.support.deployment import CONFIG, HOPFLEET, Deployment
from tests.support.etcd import needs_etcd
from tests.support.machines import HOSTS, Machines, private_network
from tests.support.rounds import assert_sound

ROOM, SLOWLY = "--cores=4", "[job]\nrate = 10"
STEADY = str(Path(__file__).with_name("flawed.py")), "never_feels_slow"


def shards_by_worker(status):
    return {each.name: len(each.shards) for each in status.workers if each.state == "up"}


def busy(status):
    """The machines that run a shard, and the worker that runs the keeper."""
    keepers = {each.name for each in status.workers if each.keeper}
    return keepers | {each.name for each in (*status.workers, *status.replicas) if each.shards}


def until_probing(fleet):
    sent = fleet.site.emulator.counters().probes
    fleet.site.eventually(lambda: fleet.site.emulator.counters().probes > sent + 5)


def started(site, names, control, x=STEADY):
    """A round too slow to end before its budgets are raised, with two workers."""
    fleet = Deployment(site, names, control, every_hours=0, rate=10, shards=3)
    fleet.restart_agents("--receipts=receipts")
    workers = {
        name: fleet.start_worker(name, ROOM, program=program)
        for name, program in (("x", x), ("y", STEADY))
    }
    fleet.until(lambda status: len(shards_by_worker(status)) == 2)
    fleet.until_up()
    fleet.round("start")
    fleet.until(lambda status: shards_by_worker(status) == {"x": 1, "y": 2})
    until_probing(fleet)
    return fleet, workers


@contextmanager
def stuttering(fleet, name):
    """Its processes run for a quarter of the time, in pauses too short to lose a role."""

    def stutter():
        while not over.wait(0.05):
            pids = fleet.pids(name).values()
            for how, seconds in (signal.SIGSTOP, 0.15), (signal.SIGCONT, 0):
                for pid in pids:
                    with suppress(ProcessLookupError):
                        os.kill(pid, how)
                time.sleep(seconds)

    over, thread = threading.Event(), threading.Thread(target=stutter)
    thread.start()
    try:
        yield
    finally:
        over.set()
        thread.join()


@needs_etcd
@pytest.mark.longest
def test_a_round_outlives_its_workers_and_the_next_starts_warm_from_their_caches(site):
    fleet, workers = started(site, "abc", "etcd")
    status = fleet.until(bool)
    assert [(each.keeper, each.relay) for each in status.workers] == [(True, False), (False, True)]

    (leader,) = (each.name for each in status.replicas if each.leader)
    for process in workers["x"], fleet.replicas[leader]:
        process.kill()
        process.wait()
    shutil.rmtree(site.directory / "data" / "x.cache")
    fleet.until(lambda s: (x := s.workers[0]).state == "down" and not (x.keeper or x.shards))
    until_probing(fleet)

    fleet.start([leader])
    fleet.start_worker("x", ROOM, program=STEADY)
    fleet.until(lambda status: busy(status) == {"x", "y"})
    workers["y"].terminate()
    fleet.start_worker("z", ROOM, program=STEADY)
    fleet.until(lambda status: busy(status) == {"x", "z"})

    fleet.configure(shards=3)
    fleet.round("reload")
    fleet.until(lambda status: status.version == 1)
    assert_sound(site, 1)

    site.emulator.reset()
    fleet.round("start")
    fleet.until(lambda s: s.round and s.round.probes and busy(s) == {"x", "z"})
    for name in "xz":
        pattern = f"data/{name}.cache/bundles/map.1.*/content"
        (cached,) = site.eventually(lambda pattern=pattern: [*site.directory.glob(pattern)])
        assert (cached / "index").exists() and not (cached / "hops.parquet").exists()


def test_work_leaves_a_worker_that_is_slow_or_frozen(site):
    fleet, _ = started(site, "a", "embedded", x=HOPFLEET)
    with stuttering(fleet, "x"):
        fleet.until(lambda s: (x := s.workers[0]).state == "slow" and not (x.keeper or x.shards))
        until_probing(fleet)
        assert "slow" in site.run("status", CONFIG)
    frozen = fleet.pids("y").values()
    for pid in frozen:
        os.kill(pid, signal.SIGSTOP)
    fleet.until(lambda s: (y := s.workers[1]).state == "down" and not (y.keeper or y.shards))
    until_probing(fleet)
    for pid in frozen:
        os.kill(pid, signal.SIGCONT)
    fleet.until(lambda status: shards_by_worker(status).get("y"))
    until_probing(fleet)
    assert not len(site.emulator.counters().overruns)


@needs_etcd
def test_a_worker_that_is_cut_off_in_any_way_loses_its_work_and_then_gets_it_back(tmp_path):
    with private_network(HOSTS | {"x": "192.0.2.4"}) as spaces, ExitStack() as stack:
        fleet = Machines(site := Site(tmp_path, stack), spaces)
        (config := tmp_path / "fleet.toml").write_text(config.read_text().replace("[job]", SLOWLY))
        fleet.start_worker("x", ROOM, "--port=7400", program=STEADY)
        fleet.until(shards_by_worker)
        fleet.operator().ask(calls.COMMAND, calls.Command.RELOAD)
        fleet.operator().ask(calls.COMMAND, calls.Command.START)
        for cut in partial(fleet.cut, "x", *"abc"), partial(fleet.cut, "x", *"bc"), None:
            fleet.until(lambda status: shards_by_worker(status).get("x"))
            until_probing(fleet)
            cut() if cut else fleet.deafen("x")
            fleet.until(lambda status: busy(status) and "x" not in busy(status))
            saved = fleet.until(bool).round.probes
            fleet.until(lambda status, saved=saved: status.round.probes > saved + 5)
            fleet.heal("x")
        assert not len(site.emulator.counters().overruns)


def test_probing_resumes_after_a_keepers_death_sooner_than_another_could_start(site):
    program = STEADY[0], "keepers_are_slow_to_start"
    fleet = Deployment(site, "a", "embedded", 0, program=program, rate=50, shards=PAIRED_FROM)
    fleet.round("start")
    until_probing(fleet)

    def keepers():
        found = (
            psutil.Process(pid) for name, pid in fleet.pids("a").items() if name[2:] in KEEPERS
        )
        return sorted(found, key=lambda each: not each.children())  # the one in office has a helper

    def are_ready():
        with suppress(psutil.Error):
            ports = (each.net_connections() for each in keepers())
            return sum(any(c.status == psutil.CONN_LISTEN for c in each) for each in ports) == 2

    for _ in range(2):
        site.eventually(are_ready)
        keepers()[0].kill()
        died_at = time.monotonic()
        time.sleep(2)  # its last slots
        sent = site.emulator.counters().probes
        site.eventually(lambda sent=sent: site.emulator.counters().probes > sent)
        assert TERM_S - 1 < time.monotonic() - died_at < SLOW_START_S
    until_probing(fleet)
    assert not len(site.emulator.counters().overruns)


def test_a_shard_that_keeps_being_killed_on_a_worker_goes_elsewhere(site):
    fleet = Deployment(site, "a", "embedded", every_hours=0, rate=10)
    fleet.start_worker("x", ROOM, program=STEADY)
    fleet.until(shards_by_worker)
    fleet.round("reload")
    fleet.round("start")

    def has_left(status):
        if status.workers[0].shards and (pid := fleet.pids("x").get("x.shard-0")):
            kill(pid)
        return status.replicas[0].shards

    fleet.until(lambda status: shards_by_worker(status) == {"x": 1})
    fleet.until(has_left)


def test_a_worker_that_cannot_start_says_why(site):
    fleet = Deployment(site, "a", "embedded", every_hours=0)
    assert "a replica's name" in site.run("worker", CONFIG, "--name=a", status=2)
    assert "letters" in site.run("worker", CONFIG, "--name=../x", status=2)
    fleet.start_worker("x")
    port = fleet.until(lambda status: status.workers).workers[0].address.rpartition(":")[2]
    assert "in use by another" in site.run("worker", CONFIG, "--name=x", status=2)
    assert "cannot listen" in site.run("worker", CONFIG, "--name=y", f"--port={port}", status=2)
    (site.directory / "credentials" / "worker.pem").unlink()
    assert "`hopfleet credentials`" in site.run("worker", CONFIG, "--name=y", status=2)
