"""A round may end at any moment, or hear nothing. Its map must build, and answer every question."""

from dataclasses import replace

import pytest
from typer.testing import CliRunner

from hopfleet.builder.build import build
from hopfleet.cli import app
from hopfleet.core.findings import Ending
from hopfleet.core.probes import Outcome
from hopfleet.lab.emulator.drawing import Drawing
from hopfleet.lab.simulator import simulate
from hopfleet.maps.reader import Map
from tests.support.lab import tiny
from tests.support.maps import Sketch, ip, prefix

FORMATS = "atlas", "scamper", "itdk", "graphml", "csv"


def ask_everything(map_dir, whole_dir, vantage, target, address, scratch):
    """Returns the commands that refused."""
    own, whole = ("--map", str(map_dir)), str(whole_dir)
    lines = [
        ["path", *own, "--vantage", vantage, target, "--explain"],
        ["crossing", *own, address],
        ["crossing", *own, address, "--exact"],
        ["router", *own, address],
        *([name, *own] for name in ("watched", "unfinished", "unseen")),
        *(
            ["export", *own, "--format", each, "--out", str(scratch / f"out.{each}")]
            for each in FORMATS
        ),
    ]
    for maps in [whole, own[1]], [own[1], whole], [own[1], own[1]]:
        filters = [], ["--vantage", vantage], ["--target", target]
        lines += [["diff", *maps, *only] for only in filters]
        lines += [["history", "--vantage", vantage, target, "--map", maps[0], "--map", maps[1]]]
    refused = set()
    for line in lines:
        result = CliRunner().invoke(app, line)
        if result.exit_code:
            assert "has no interface" in str(result.exception), (line, result.output)
            refused.add(line[0])
    return refused


def nothing(sketch):
    pass


def no_reply(sketch):
    sketch.probe(0, 0, [None, None])
    sketch.add("ends", 0, Ending.NO_REPLY, 0, 0, 0, None)
    sketch.add("full_traces", 0, 0, False)


def only_the_target(sketch):
    sketch.hop(0, 0, 1, "2001:db8:1::1", outcome=Outcome.REACHED)
    sketch.add("ends", 0, Ending.REACHED, 0, 0, 0, None)
    sketch.add("trees", 0, None)
    sketch.add("members", 0, 0)
    sketch.add("full_traces", 0, 0, False)


def one_router(sketch):
    sketch.probe(0, 0, [2])
    sketch.join(0, 0, [2])
    sketch.onward(0, [2])
    sketch.add("trees", 0, None)
    sketch.add("members", 0, 0)
    sketch.add("ends", 0, Ending.DARK, 0, 0, 1, 2)
    sketch.add("full_traces", 0, 0, False)


@pytest.mark.parametrize("draw", [nothing, no_reply, only_the_target, one_router])
def test_a_map_without_links_answers(tmp_path, draw):
    whole, bare = Sketch(), Sketch()
    whole.route(0, 0, [1, 2, 3])
    whole.build(tmp_path / "whole")
    draw(bare)
    bare.job = replace(bare.job, watched=((0, 0),))
    bare.build(tmp_path / "bare", version=2)
    refused = ask_everything(
        tmp_path / "bare", tmp_path / "whole", "v0", prefix(0), ip(2), tmp_path
    )
    assert refused == (set() if draw is one_router else {"crossing", "router"})


def test_a_round_that_is_cancelled_at_any_stage_answers(tmp_path):
    network = tiny(1, prefixes=40)
    job = network.job(inventory=False)
    run = simulate(network, job, tmp_path / "whole")
    whole = Map(run.map_dir)
    names = job.vantages[0].name, network.prefix_text(0), *whole.texts(whole.index.links.far[:1])
    for count in 0, 1, 2, 4, 8, 16, 32, len(run.batches) // 2:
        (scratch := tmp_path / str(count)).mkdir()
        manifest = build(job, run.batches[:count], scratch / "map", 2, 0.0, 1.0, cancelled=True)
        assert manifest.partial
        assert ask_everything(scratch / "map", run.map_dir, *names, scratch) <= {
            "crossing",
            "router",
        }


@pytest.mark.filterwarnings("ignore:coroutine .* was never awaited")
def test_a_warm_round_without_a_reply_builds(tmp_path):
    network = Drawing().sites("core edge").network()
    job = network.job(inventory=False)
    cold = simulate(network, job, tmp_path / "cold")
    warm = simulate(network, job, tmp_path / "warm", cold.map_dir, limit_s=0)
    assert (warm.manifest.version, warm.manifest.interfaces) == (2, 0)
