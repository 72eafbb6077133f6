"""A pair's path does not depend on what else is asked with it."""

from itertools import product

from hopfleet.lab.emulator.drawing import Drawing
from hopfleet.lab.simulator import simulate
from hopfleet.maps.paths import routes
from hopfleet.maps.reader import Map


def test_a_pair_gets_the_same_flow_in_any_batch(tmp_path):
    drawing = Drawing().sites("core X# a#|b#|c# J# edge#", count=4, targets=20)
    for site in range(4):
        drawing.link(f"X{site} d{site}|e{site}|f{site} g{site}|h{site} J{site}")
    network = drawing.network()
    map_ = Map(simulate(network, network.job(), tmp_path).map_dir)
    pairs = list(product(range(3), range(80)))
    together = list(routes(map_, *zip(*pairs, strict=True)))
    assert together == list(routes(map_, *zip(*pairs[::-1], strict=True)))[::-1]
    assert together == [next(routes(map_, [vantage], [prefix])) for vantage, prefix in pairs]
