"""Each last hop says what it rests on, in the map's files and in every answer."""

from dataclasses import replace

import pyarrow.parquet as pq
import pytest

from hopfleet.core.findings import Ending
from hopfleet.core.job import Settings
from hopfleet.core.probes import Method, Outcome
from hopfleet.evidence.ends import Basis
from hopfleet.lab.emulator import Routers
from hopfleet.lab.emulator.drawing import Drawing
from hopfleet.lab.emulator.routers import HOST
from hopfleet.lab.emulator.tables import Fate
from hopfleet.mapfile import index as ix
from hopfleet.maps import render
from hopfleet.maps.explain import detailed_route
from hopfleet.maps.paths import routes
from hopfleet.maps.queries.export.tables import csv
from hopfleet.maps.queries.questions import unfinished, watched
from hopfleet.maps.reader import Map
from tests.support.maps import Sketch, ip, prefix
from tests.support.scripted import Round


@pytest.mark.parametrize(("vantages", "silent"), [(3, "agreed"), (1, "single")])
def test_a_round_grades_each_end(tmp_path, vantages, silent):
    fates, bases = [Fate.ANSWERS, Fate.DARK, Fate.UNREACHABLE], ["quoted", silent, silent] * 2
    network = Drawing(vantages).sites("core a# edge#", 2, 3, fates).network()
    job = replace(network.job(), watched=tuple((0, n) for n in range(6)))
    result, map_ = Round(network, job, tmp_path), Map(tmp_path)
    assert [row["basis"] for row in result.rows("destinations")] == bases
    assert [route.basis for route in routes(map_, [0] * 6, range(6))] == bases
    assert [detailed_route(map_, "v000", network.prefix_text(n)).basis for n in range(6)] == bases
    assert [line.basis for line in watched(map_).paths] == bases
    audited = {basis: (n.part, n.whole) for basis, n in result.score.targets.by_basis.items()}
    assert audited == {"quoted": (2, 2), silent: (4, 4)}


def test_two_readings_are_both_named(tmp_path):
    sketch = Sketch(3)
    sketch.route(0, 0, [1, 2, 3])
    sketch.add("ends", 0, Ending.LOOP, 0, 0, 3, 3, Basis.LIKELY, 3, 4)
    sketch.add("ends", 1, Ending.INCONCLUSIVE, 0, 0, 0, None, Basis.AMBIGUOUS, 5, 6)
    map_ = sketch.build(tmp_path)
    columns = ["status", "last_hop", "basis", "candidates"]
    rows = pq.read_table(tmp_path / "destinations.parquet", columns=columns).to_pylist()
    assert [tuple(row.values()) for row in rows] == [
        ("unfinished", None, "ambiguous", [ip(3), ip(4)]),
        ("unfinished", None, "ambiguous", [ip(5), ip(6)]),
        ("unfinished", None, None, []),
    ]
    *_, line, _ = render.detailed_route(detailed_route(map_, "v0", prefix(0)), False)
    assert line.startswith("basis: ambiguous") and line.endswith(f"{ip(3)} or {ip(4)}")
    assert f"{ip(5)} or {ip(6)}" in "".join(render.unfinished(unfinished(map_)))
    assert f'"ambiguous","{ip(5)} {ip(6)}"' in b"".join(csv(map_, "destinations")).decode()


def test_an_end_that_the_builder_withdraws_has_no_basis(tmp_path):
    sketch = Sketch(1)
    sketch.add("ends", 0, Ending.REACHED, 0, 0, 3, 3, Basis.QUOTED)
    route = detailed_route(sketch.build(tmp_path), "v0", prefix(0))
    assert (route.status, route.basis) == ("unfinished", None)


def test_an_earlier_releases_map_has_no_basis(tmp_path):
    sketch = Sketch(1)
    sketch.route(0, 0, [1, 2, 3])
    map_ = sketch.build(tmp_path)
    map_.index = replace(map_.index, bases=ix.Bases())
    route = detailed_route(map_, "v0", prefix(0))
    assert (route.status, route.basis, route.candidates) == ("traced", None, [])


@pytest.mark.parametrize("checks_hop_limit", [False, True])
@pytest.mark.parametrize("box", ["up0", "tr0"])
def test_a_box_that_answers_every_syn_is_not_the_target(
    tmp_path, monkeypatch, box, checks_hop_limit
):
    drawing = Drawing(4, "gw# up# tr# core")
    network = drawing.sites("core agg# x# edge#", 3, 4, [Fate.DARK, Fate.ANSWERS]).network()
    draft = Routers.draft

    def proxied(self, vantage, method, target, label, ports, hop_limit, sent_s):
        flow = vantage, method, target, label, ports
        for hop in range(1, hop_limit + 1 - checks_hop_limit if method == Method.TCP else 0):
            if (answer := draft(self, *flow, hop, sent_s)) and answer.router in drawing.routers(
                box
            ):
                answer.responder, answer.outcome = target, Outcome.REACHED
                answer.router, answer.need, answer.quoted_hop_limit = HOST, 0, 0
                return answer
        return draft(self, *flow, hop_limit, sent_s)

    monkeypatch.setattr(Routers, "draft", proxied)
    job = replace(network.job(settings=Settings(protocol="tcp")), watched=((0, 0), (0, 4)))
    result, map_ = Round(network, job, tmp_path), Map(tmp_path)
    assert result.score.targets.last_hops.share == 1
    for dark in range(0, 12, 2):
        route = detailed_route(map_, "v000", network.prefix_text(dark))
        assert (route.ending, route.borrowed) == ("dark", True)
    lines = {(line.ending, line.borrowed) for line in watched(map_).paths}
    assert lines <= {("inconclusive", False), ("dark", True)}
