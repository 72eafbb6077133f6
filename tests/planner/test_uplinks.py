"""Prefixes whose paths differ at one hop, which a loopback after it hides."""

from itertools import count, product

import pytest

from hopfleet.lab.emulator import Routers
from hopfleet.lab.emulator.drawing import Drawing
from hopfleet.lab.emulator.tables import Fate, Source
from tests.planner.test_passing_ends import as_one_origin
from tests.support.scripted import Round


def route_by_prefix(monkeypatch, drawing, network, hop):
    """Of the branches `a` and `b` at that hop, even prefixes take the first."""
    draft, names = Routers.draft, drawing.names

    def by_prefix(self, vantage, method, target, label, ports, hop_limit, sent_s):
        def ask(ports, hop):
            return draft(self, vantage, method, target, label, ports, hop, sent_s)

        if (prefix := network.forwarder.locate(target)[0]) >= 0:
            ports = next(n for n in count() if names[ask(n, hop).router][0] != "ba"[prefix % 2])
        return ask(ports, hop_limit)

    monkeypatch.setattr(Routers, "draft", by_prefix)


def test_every_prefix_of_a_small_origin_is_compared_at_each_inner_hop(monkeypatch, tmp_path):
    drawing = Drawing().sites("core p q border a|b edge#", 6, 4, [Fate.ANSWERS])
    network = as_one_origin(drawing.set("edge#", source=Source.LOOPBACK))
    route_by_prefix(monkeypatch, drawing, network, 7)
    result = Round(network, network.job(), tmp_path, drawing.names)
    assert [result.path(0, prefix).split()[6] for prefix in range(24)] == ["a", "b"] * 12


@pytest.mark.parametrize("targets", [4, 40, 400])
def test_a_gateway_chooses_its_uplink_by_prefix(monkeypatch, tmp_path, targets):
    drawing = Drawing(4, "gw# a#|b# core").sites("core p q border edge", 1, targets, [Fate.DARK])
    network = drawing.set("a# b# core", source=Source.LOOPBACK).network()
    route_by_prefix(monkeypatch, drawing, network, 2)
    result = Round(network, network.job(), tmp_path, drawing.names)
    for n, prefix in product(range(4), range(0, targets, 1 + targets // 100)):
        assert result.path(n, prefix) == f"gw{n} {'ab'[prefix % 2]}{n} core p q border edge"
