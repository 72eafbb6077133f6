"""The profiles, and the command that runs them side by side."""

import os
import subprocess
import sys
from itertools import takewhile

import numpy as np
import pytest

from hopfleet.client import Client
from hopfleet.lab.emulator import SIZES
from hopfleet.lab.emulator.drawing import Drawing
from hopfleet.lab.emulator.profiles import Profile


def hopfleet(*arguments):
    command = [sys.executable, "-m", "hopfleet", *map(str, arguments)]
    return subprocess.run(command, capture_output=True, text=True)


def test_the_profiles_at_medium():
    crowded, operators, narrow = (
        Profile.named(name, SIZES["medium"]) for name in ("crowded", "operators", "narrow")
    )
    assert (crowded.shape.agents, crowded.asn) == (300, False)
    assert (operators.shape.tier1s, operators.shape.core_routers) == (5, 1200)
    assert (narrow.shape.core_routers, narrow.shape.inventory) == (12, 0)


def test_a_crowded_network_tells_no_origins(tmp_path):
    Profile.named("crowded", SIZES["small"]).network(1).write_inputs(tmp_path, ["127.0.0.1:1"])
    assert (tmp_path / "targets.csv").read_text().startswith("prefix\n")


def test_limits_in_the_field_are_unlisted():
    network = Profile.named("field", SIZES["small"]).network(1)
    routers = network.routers
    kinds = routers["rate"] == 10, routers["per_source"], routers["unreachable_rate"] == 1
    shares = [kind[~network.core].mean() for kind in kinds]
    assert shares == pytest.approx([0.1, 0.02, 0.2], abs=0.003)
    assert not (np.any(kinds, axis=0) & (network.core | routers["inventory"])).any()


def test_one_table_holds_every_run():
    tiny = [f"--set={each}" for each in ("agents=3", "prefixes=100", "routers=100", "origins=10")]
    profiles = "--profile=plain", "--profile=narrow"
    done = hopfleet("panel", *profiles, *tiny, "--seed=4", "--rounds=2", "--", "--limit=2")
    *rows, intervals = done.stdout.splitlines()[2:]
    assert intervals.startswith("intervals that hold")
    assert [row.split()[:3] for row in rows] == [
        [profile, "4", round] for profile in ("plain", "narrow") for round in "12"
    ]
    assert all("had not ended" in row for row in rows)
    assert done.returncode == 1


def test_a_run_that_breaks_off_is_a_row_with_its_cause():
    done = hopfleet("panel", "--profile=plain", "--", "--shards=0")
    assert (done.returncode, "--shards" in done.stdout) == (1, True)
    assert hopfleet("panel", "--profile=nosuch").returncode == 2


def test_a_drawing_runs_on_real_processes(tmp_path):
    Drawing().sites("core agg# edge#", 2, targets=4).network().save(tmp_path)
    command = [sys.executable, "-m", "hopfleet", "demo", f"--network={tmp_path}", "--serve"]
    pipes = {"stdout": subprocess.PIPE, "stderr": subprocess.STDOUT, "text": True}
    with subprocess.Popen(command, env=os.environ | {"TMPDIR": str(tmp_path)}, **pipes) as demo:
        try:
            lines = list(takewhile(lambda line: "until Ctrl-C" not in line, demo.stdout))
            (page,) = (line.split()[-1] for line in lines if line.startswith("Watch the round"))
            assert Client(page).manifest().traced == 8
            demo.terminate()
            demo.wait(60)
        finally:
            demo.kill()
    assert demo.returncode == 0, "".join(lines)
    (suggested,) = (line.split() for line in lines if line.startswith("  hopfleet path"))
    assert ": traced" in hopfleet(*suggested[1:]).stdout
