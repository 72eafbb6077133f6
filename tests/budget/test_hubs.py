"""Whole rounds through an unlisted hub of many addresses that gives no alias signal."""

from dataclasses import replace

import numpy as np
import pytest

from hopfleet.lab.emulator.drawing import Drawing
from hopfleet.lab.emulator.tables import Fate, Source
from hopfleet.lab.simulator import simulate
from tests.budget.test_overruns import overrun, tally

EGRESS, LOOPBACK = Source.TO_DESTINATION, Source.LOOPBACK
HUBS = {
    "600 vantages meet there": lambda: Drawing(600, "gw# hub").sites("hub a b edge#", 4),
    "a few busy egresses": lambda: (
        Drawing(12).sites("core hub next# edge#", 6, targets=100).set("hub next#", source=EGRESS)
    ),
    "an egress before each silent last hop": lambda: (
        Drawing(6)
        .sites("core a|b hub edge#", 8, targets=150)
        .set("hub", source=EGRESS)
        .set("edge#", silent=True)
    ),
    "loopbacks follow it": lambda: (
        Drawing(24, "gw# up# hub").sites("hub a# edge#", 12).set("a#", source=LOOPBACK)
    ),
    "a last hop behind a bundle": lambda: (
        Drawing(6).sites("core a hub", 1, targets=800).widen("a hub", 8).set("a", hashed=0)
    ),
    "a last hop with a link to each vantage": lambda: Drawing(24, "gw# up# hub").sites(
        "hub", 12, targets=60
    ),
    "a last hop with a way in for each origin": lambda: Drawing(6).sites(
        "core a# hub", 6, targets=150
    ),
    "a last hop behind ways of three lengths": lambda: (
        Drawing(6).link("a b hub").link("a c d hub").sites("core a hub", 1, targets=800)
    ),
}


def scattered(network):
    """Each /64 of the routers' addresses moves to a /48 of its own."""
    addresses = network.addresses.copy()
    addresses[:, 4:8] = addresses[:, [6, 7, 4, 5]]
    order = np.lexsort(addresses[network.by_address].T[::-1])
    return replace(network, addresses=addresses, by_address=network.by_address[order])


@pytest.mark.parametrize("echoes", [False, True])
@pytest.mark.parametrize("hub", HUBS)
def test_it_is_not_overrun(tmp_path, hub, echoes):
    drawing = HUBS[hub]()
    network = scattered(drawing.set(" ".join(drawing.names), echoes=echoes).network())
    run = simulate(network, network.job(), tmp_path / "map", limit_s=60)
    assert tally(drawing, run, "hub")["requests"] > 300
    assert not overrun(drawing, run)


def test_its_customers_send_packets_back_to_an_address_for_each(tmp_path):
    drawing = Drawing(12).sites("core a hub cpe#", 150, targets=2, fates=[Fate.LOOP])
    run = simulate(network := drawing.network(), network.job(), tmp_path / "map", limit_s=60)
    assert tally(drawing, run, "hub")["requests"] > 300
    assert not overrun(drawing, run)


def test_a_last_hop_that_each_origin_enters_by_a_chain_of_its_own(tmp_path):
    drawing = Drawing(12)
    for site in range(80):
        chain = " ".join(["core", *(f"c#x{hop}" for hop in range(1 + site % 5)), "hub"])
        drawing.sites(chain, targets=25, fates=[Fate.DARK, Fate.UNREACHABLE, Fate.LOOP])
    run = simulate(network := drawing.network(), network.job(), tmp_path / "map", limit_s=70)
    assert not overrun(drawing, run)
