"""The real planner in the simulator."""

import json
import subprocess
import sys

import pytest


@pytest.mark.longest
def test_rounds_under_faults_keep_every_promise(pytestconfig):
    command = [sys.executable, "-m", "bench.simulated_faults", "--seeds=12", "--jobs=2"]
    done = subprocess.run(command, cwd=pytestconfig.rootpath, capture_output=True, text=True)
    assert done.returncode == 0, done.stdout + done.stderr
    assert done.stdout.splitlines()[-1].startswith("0 of 12 failed")


def test_the_command_runs_a_cold_and_a_warm_round(tmp_path):
    tiny = [f"--set={each}" for each in ("agents=3", "prefixes=100", "routers=100", "origins=10")]
    command = [sys.executable, "-m", "hopfleet", "simulate", *tiny, "--rounds=2", "--json"]
    done = subprocess.run([*command, f"--out={tmp_path}"], capture_output=True, text=True)
    rounds = [json.loads(line) for line in done.stdout.splitlines()]
    assert [each["score"]["load"]["overruns"] for each in rounds] == [0, 0], done.stderr
    assert done.returncode == any(each["failures"] for each in rounds)
    assert json.loads((tmp_path / "2" / "manifest.json").read_text())["version"] == 2
