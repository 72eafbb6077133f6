import json
import os
import signal
import subprocess
import time
from pathlib import Path

import pytest

from hopfleet.lab.faults import Injector, injector
from hopfleet.lab.faults.injector import Kind


@pytest.fixture
def fleet(tmp_path):
    """Five idle coordinators. The last one's data_dir is outside the state directory."""
    state = tmp_path / "state"
    processes = {f"c{n}": subprocess.Popen(["sleep", "300"]) for n in range(5)}
    listing = []
    for name, process in processes.items():
        disk = (tmp_path if name == "c4" else state) / name
        disk.mkdir(parents=True)
        (disk / "data").write_text("old")
        listing.append(
            {"role": "coordinator", "name": name, "pid": process.pid, "data_dir": str(disk)}
        )
    (state / "processes.json").write_text(json.dumps(listing))
    yield state, processes
    for process in processes.values():
        process.kill()
        process.wait()


def is_frozen(process):
    return Path(f"/proc/{process.pid}/stat").read_text().split()[2] == "T"


@pytest.mark.parametrize(
    ("kind", "left"), [(Kind.KILL, ["new"]), (Kind.WIPE, []), (Kind.ROLL_BACK, ["old"])]
)
def test_what_a_killed_process_finds_on_its_disk(fleet, monkeypatch, kind, left):
    state, processes = fleet
    striker = Injector(state, os.getpid(), seed=0)
    monkeypatch.setattr(
        striker._stopping, "wait", lambda _: not (state / "c0" / "data").write_text("new")
    )
    assert striker.strike(kind, ["c0"]).names == ["c0"]
    assert processes["c0"].wait() == -signal.SIGKILL
    assert [path.read_text() for path in state.glob("c0/*")] == left
    assert processes["c1"].poll() is None


def test_a_minority_is_frozen_and_always_woken(fleet, monkeypatch):
    state, processes = fleet
    monkeypatch.setattr(injector, "PAUSE_S", (300, 300))
    with Injector(state, os.getpid(), seed=0, every_s=0.01, kinds=[Kind.PAUSE]) as striker:
        while not any(map(is_frozen, processes.values())):
            time.sleep(0.01)
    assert len(striker.faults[0].names) <= 2
    assert not any(map(is_frozen, processes.values()))


def test_nothing_outside_the_fleet_is_touched(fleet):
    state, processes = fleet
    assert Injector(state, processes["c1"].pid, seed=0).strike(Kind.KILL, ["c0"]) is None
    with pytest.raises(ValueError, match="no data_dir inside"):
        Injector(state, os.getpid(), seed=0).strike(Kind.WIPE, ["c4"])
    assert all(process.poll() is None for process in processes.values())
    assert (state.parent / "c4" / "data").exists()
