"""Routers that a path could be thought to pass, or to show, in two ways."""

from itertools import product

import numpy as np
import pytest

from hopfleet.core.job import Settings
from hopfleet.lab.emulator.drawing import Drawing
from hopfleet.lab.emulator.tables import Fragments, Source
from tests.maps.test_branches import infer, measure
from tests.support.maps import Sketch, path_of
from tests.support.scripted import Round, Script

ALIASED = {"fragments": Fragments.SHARED_COUNTER, "echoes": 1}


@pytest.mark.parametrize("seed", range(3))
def test_a_last_hops_own_address_is_no_branch_of_the_paths_past_it(tmp_path, seed):
    script = Script(
        "gw up a b x e0",
        "b y e1",
        "b z e2",
        vantages="gw",
        prefixes={"a": 6, "e0": 6, "e1": 6, "e2": 6},
    )
    script.set("a b", source=Source.TO_DESTINATION).set("a", **ALIASED)
    result = script.run(tmp_path, seed=seed).check_promises()
    assert result.score.paths.accuracy.share == 1, result.score.render(examples=3)


@pytest.mark.parametrize("vantages", [2, 3])
def test_a_small_fleet_tells_reply_sources_from_branches(tmp_path, vantages):
    sketch = Sketch(vantages=vantages)
    for vantage in range(vantages):
        measure(sketch, 0, [10 + vantage, 2, 30 + vantage % 2, 4], vantage=vantage)
    infer(sketch, 1, [11, 2, 30, 4, 5])
    assert path_of(sketch.build(tmp_path), 1, 1) == "11 2 31 4 5"


@pytest.mark.parametrize("seed", [8, 12, 16, 20])
@pytest.mark.parametrize("signals", [ALIASED, {}], ids=["confirmed", "unconfirmed"])
@pytest.mark.parametrize("last", ["e", "r"], ids=["beside it", "on it"])
def test_a_path_takes_its_turn_off_a_line(tmp_path, seed, signals, last):
    line = " ".join(f"r{n}" for n in range(8))
    spurs = [f"gw{n} r{2 * n + 1}" for n in range(4)] + [f"r{n} e{n}" for n in range(8)]
    script = Script(
        line, *spurs, vantages="gw0 gw1 gw2 gw3", prefixes={f"{last}{n}": 3 for n in range(8)}
    )
    network = script.set(line, **signals).network
    network.routes["asn"] = 64500
    # The line is one network, and every other router is one of its own.
    network.addresses[:, 5] = network.owners * (network.owners >= 8)
    listed = network.by_address
    listed[:] = listed[np.lexsort(network.addresses[listed].T[::-1])]
    result = script.run(tmp_path, job={"settings": Settings(seed=seed)}, seed=seed)
    for vantage, prefix in product(range(4), range(24)):
        start, stop = 2 * vantage + 1, prefix // 3
        step = 1 if stop > start else -1
        way = [f"r{n}" for n in range(start, stop + step, step)] + [f"e{stop}"] * (last == "e")
        assert result.path(vantage, prefix).split() == [f"gw{vantage}", *way]


def recall_at_egresses(out, seed):
    """Each way into the hub has a link to each of its 16 egresses, which lead to one address."""
    drawing = Drawing(6, "gw# up# hub", seed).sites("hub next agg# edge#", 6, targets=4)
    drawing.widen("hub next", 16).set("hub", source=Source.TO_DESTINATION)
    network = drawing.set("next", source=Source.LOOPBACK).network()
    return Round(network, network.job(), out, drawing.names, seed=seed).score.links.recall.share


@pytest.mark.parametrize("seed", range(12))
def test_every_way_in_is_paired_with_every_egress(tmp_path, seed):
    assert recall_at_egresses(tmp_path, seed) == 1
