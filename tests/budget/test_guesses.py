"""Whole rounds in which a guess goes wrong, as part of a large network."""

from dataclasses import replace

import pytest
from msgspec import structs

from hopfleet.budget.keeper.keeper import Keeper
from hopfleet.core.job import Settings
from hopfleet.lab.emulator.drawing import Drawing
from hopfleet.lab.emulator.tables import Fragments, Hashed, PortReply, Quirk
from hopfleet.lab.simulator import simulate
from tests.budget.test_hubs import EGRESS, scattered
from tests.budget.test_overruns import overrun, tally
from tests.budget.test_pieces import in_block


def keeper_of_a_large_network(*arguments, **options):
    """So many interfaces have answered that the hop limits' accounts guard nothing."""
    keeper = Keeper(*arguments, **options)
    keeper.calendar.credit({in_block(100 + n // 20, n): 1 for n in range(20_000)})
    return keeper


def play(network, job, out, limit_s):
    job = replace(job, settings=Settings(seed=1))
    return simulate(
        network, job, out, seed=1, limit_s=limit_s, make_keeper=keeper_of_a_large_network
    )


def by_uneven_ways(vantages, lengths, onward):
    drawing = Drawing(vantages, "gw# up#", seed=1)
    for v in range(vantages):
        drawing.link(" ".join([f"up{v}", *(f"x{n}y{v}" for n in range(v % lengths)), onward(v)]))
    return drawing


def all_fast(drawing):
    signals = {"fragments": Fragments.SHARED_COUNTER, "port_reply": PortReply.PROBED}
    names = " ".join(drawing.names)
    return drawing.set(names, inventory=True, rate=1000, burst=100, echoes=True, **signals)


def test_one_prefix_of_a_backbone_is_much_nearer_than_the_others(tmp_path):
    drawing = by_uneven_ways(96, 3, lambda v: f"in{v} p{v} q{v % 48} r{v % 6}")
    for v in range(96):
        drawing.link(f"gw{v} s{v % 4}")
    for _ in range(3):
        drawing.sites("r0|r1|r2|r3|r4|r5 edge#", 19, targets=2).sites("s0|s1|s2|s3 edge#", 1, 1)
    all_fast(drawing).set("edge#", rate=100, burst=10, quirks=Quirk.REFUSES_UNUSED)
    network = drawing.network()
    network.routes["asn"] = network.routes["asn"][0]
    run = play(network, network.job(), tmp_path, limit_s=900)
    assert run.finished and not overrun(drawing, run)


def hub(nexts, width, **traits):
    """It picks among parallel links by the source address, and gives no alias signal."""
    drawing = by_uneven_ways(24, 4, lambda _: "hub")
    for site in range(120):
        drawing.sites(f"hub agg{site % nexts} edge#", targets=2)
        drawing.widen(f"hub agg{site % nexts}", width)
    usual = {"inventory": False, "rate": 100, "burst": 10, "fragments": Fragments.NONE}
    return all_fast(drawing).set("hub", hashed=Hashed.SOURCE, **usual | traits)


HUBS = {
    "half listed": lambda: hub(1, 1, inventory=True, rate=40),
    "half listed, from its egresses": lambda: hub(24, 2, inventory=True, source=EGRESS),
    "unlisted, from its egresses": lambda: hub(24, 2, source=EGRESS),
    "unlisted, without Echoes": lambda: hub(12, 6, echoes=False, port_reply=PortReply.NONE),
    "unlisted": lambda: hub(12, 6),
    "unlisted, with a counter": lambda: hub(12, 6, fragments=Fragments.SHARED_COUNTER),
}


@pytest.mark.parametrize("kind", HUBS)
def test_a_hub_has_one_budget(tmp_path, kind):
    drawing = HUBS[kind]()
    network, name = scattered(drawing.network()), f"core-{drawing.names.index('hub')}"
    inventory = tuple(
        structs.replace(it, addresses=it.addresses[: len(it.addresses) // 2])
        if it.name == name
        else it
        for it in network.job().inventory
    )
    run = play(network, replace(network.job(), inventory=inventory), tmp_path, limit_s=55)
    assert tally(drawing, run, "hub")["requests"] > 300
    assert not overrun(drawing, run)
