"""Prefixes whose paths differ only right after the gateway."""

from itertools import count, product

import pytest

from hopfleet.lab.emulator import Routers
from hopfleet.lab.emulator.drawing import Drawing
from hopfleet.lab.emulator.tables import Fate, Source
from tests.support.scripted import Round


@pytest.mark.parametrize("seed", range(2))
@pytest.mark.parametrize("targets", [4, 40, 400])
def test_a_gateway_chooses_its_uplink_by_prefix(monkeypatch, tmp_path, targets, seed):
    drawing = Drawing(4, "gw# a#|b# core").sites("core p q border edge", 1, targets, [Fate.DARK])
    network, draft = drawing.set("a# b# core", source=Source.LOOPBACK).network(), Routers.draft
    names = drawing.names

    def by_prefix(self, vantage, method, target, label, _, hop_limit, sent_s):
        def ask(ports, hop):
            return draft(self, vantage, method, target, label, ports, hop, sent_s)

        if (prefix := network.forwarder.locate(target)[0]) < 0:
            return None
        ports = (n for n in count() if names[ask(n, 2).router][0] == "ab"[prefix % 2])
        return ask(next(ports), hop_limit)

    monkeypatch.setattr(Routers, "draft", by_prefix)
    result = Round(network, network.job(), tmp_path, names, seed=seed)
    for n, prefix in product(range(4), range(0, targets, 1 + targets // 100)):
        assert result.path(n, prefix) == f"gw{n} {'ab'[prefix % 2]}{n} core p q border edge"
