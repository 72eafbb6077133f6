"""Nothing that the last map says is published again unless this round shows it."""

from dataclasses import replace

import pyarrow.parquet as pq

from hopfleet.lab.emulator.drawing import Drawing
from hopfleet.lab.simulator import simulate
from hopfleet.maps.paths import routes
from hopfleet.maps.reader import Map
from tests.support.lab import tiny
from tests.support.scripted import Round


def play(drawing, out, last=None):
    network = drawing.network()
    return Round(network, network.job(), out, drawing.names, previous_map=last and last.run.map_dir)


def test_a_router_that_begins_to_answer_leaves_no_gap_despite_loss(tmp_path):
    def drawn(silent, loss):
        drawing = Drawing(loss=loss).sites("core in# a# b# border# edge#", 24, targets=2)
        return drawing.set(silent, silent=True)

    cold = play(drawn("a# b#", 0), tmp_path / "cold")
    assert "in0 * * border0" in cold.links()
    warm = play(drawn("b#", 0.02), tmp_path / "warm", cold)
    assert not [link for link in warm.links() if "* *" in link]
    assert warm.score.false_silent_hops == 0


def test_first_routers_that_begin_to_answer_are_in_the_paths(tmp_path):
    def drawn():
        return Drawing().sites("core agg# edge#", 12, targets=2)

    cold = play(drawn().set("gw0 up0", silent=True), tmp_path / "cold")
    warm = play(drawn(), tmp_path / "warm", cold)
    assert (cold.path(), warm.path()) == ("* * core agg0 edge0", "gw0 up0 core agg0 edge0")
    assert warm.score.paths.accuracy.share == 1


def test_a_vantage_that_has_moved_starts_at_its_new_gateway(tmp_path):
    network = Drawing().sites("core agg# pop# edge#", 24, targets=2).network()
    cold = simulate(network, network.job(), tmp_path / "cold")
    moved = replace(network, vantages=network.vantages[[1, 0, 2]])
    warm = simulate(moved, moved.job(), tmp_path / "warm", cold.map_dir)

    def gateways(run, vantage):
        found = routes(Map(run.map_dir), [vantage] * 48, range(48))
        return {route.hops[0].addresses for route in found}

    assert gateways(warm, 0) == gateways(cold, 1) != gateways(cold, 0)


def test_aliases_that_no_probe_confirms_again_are_not_published(tmp_path):
    def routers(run):
        table = pq.read_table(run.map_dir / "interfaces.parquet")
        return len(table), len(table["router"].unique())

    network = tiny(1)
    cold = simulate(network, network.job(inventory=False), tmp_path / "cold")
    later = replace(network, routers=network.routers.copy())
    for trait in "echoes", "fragments", "port_reply":
        later.routers[trait] = 0
    warm = simulate(later, later.job(inventory=False), tmp_path / "warm", cold.map_dir)
    addresses, named = routers(cold)
    assert named < addresses
    addresses, named = routers(warm)
    assert named == addresses
