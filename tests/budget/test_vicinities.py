"""A hub with a way in and a way out for each origin. Its links are those of many routers."""

from dataclasses import replace

import pytest
from msgspec import structs

from hopfleet.lab.emulator.drawing import Drawing
from hopfleet.lab.emulator.tables import Fate, Fragments, PortReply, Source
from tests.budget.test_guesses import all_fast, play
from tests.budget.test_hubs import scattered
from tests.budget.test_overruns import overrun, tally
from tests.support.known import known_issue


def hub(**traits):
    drawing = all_fast(Drawing(12, seed=1).sites("core a# hub n# edge#", 16, targets=25))
    return drawing.set("hub", burst=10, fragments=Fragments.NONE, **traits)


def test_an_unlisted_one_that_ignores_probes(tmp_path):
    drawing = hub(inventory=False, rate=100, echoes=False, port_reply=PortReply.NONE)
    network = scattered(drawing.network())
    run = play(network, network.job(), tmp_path, limit_s=45)
    assert tally(drawing, run, "hub")["requests"] > 300
    assert not overrun(drawing, run)


def egresses_behind_uneven_ways(port_reply, silent):
    """Its Echoes come back over three distances, and no link shows that they are egresses."""
    drawing = Drawing(12, seed=2).link("core a in").link("core b c in").link("core d e f in")
    drawing.sites(f"core a in hub {'n#' if silent else 'n# m#|o# edge#'}", 8, targets=20)
    all_fast(drawing).set("n#", source=Source.LOOPBACK, silent=silent).set("in", silent=silent)
    usual = {"inventory": False, "rate": 100, "burst": 10, "fragments": Fragments.NONE}
    return drawing.set("hub", source=Source.TO_DESTINATION, port_reply=port_reply, **usual)


def pieces_of_hub(drawing, run):
    known, own = run.keeper.calendar.routers, run.network.addresses_of(*drawing.routers("hub"))
    pieces = [known[each].router for each in own if each in known]
    assert len(pieces) >= 8
    return pieces


@pytest.mark.parametrize("silent", [False, True])
def test_egresses_behind_branches_of_three_lengths(tmp_path, silent):
    network = (drawing := egresses_behind_uneven_ways(PortReply.NONE, silent)).network()
    run = play(network, network.job(), tmp_path, limit_s=40)
    assert tally(drawing, run, "hub")["requests"] > 300
    assert not overrun(drawing, run)
    assert len({each.vicinity for each in pieces_of_hub(drawing, run)}) == 1


@known_issue("A router that passes for a site")
def test_and_before_silent_last_hops(tmp_path):
    drawing = egresses_behind_uneven_ways(PortReply.NONE, silent=True).set("in", silent=False)
    run = play(network := drawing.network(), network.job(), tmp_path, limit_s=30)
    assert len({each.vicinity for each in pieces_of_hub(drawing, run)}) == 1


def test_their_refusals_tie_them_though_their_echoes_come_from_elsewhere(tmp_path):
    network = (drawing := egresses_behind_uneven_ways(PortReply.COMMON, False)).network()
    run = play(network, network.job(), tmp_path, limit_s=40)
    assert len(set(pieces_of_hub(drawing, run))) == 1


def test_a_tight_one_that_is_listed_by_one_address(tmp_path):
    network = scattered((drawing := hub(rate=40)).network())
    inventory = tuple(
        structs.replace(it, addresses=it.addresses[:1]) if it.budget.rate == 40 else it
        for it in network.job().inventory
    )
    run = play(network, replace(network.job(), inventory=inventory), tmp_path, limit_s=45)
    assert tally(drawing, run, "hub")["requests"] > 100
    assert not overrun(drawing, run)


def test_a_tight_one_without_echoes_is_spared_once_vantages_have_placed_it(tmp_path):
    drawing = hub(rate=40, echoes=False, port_reply=PortReply.NONE)
    network = scattered(drawing.network())
    inventory = tuple(
        structs.replace(it, addresses=it.addresses[:8]) if it.budget.rate == 40 else it
        for it in network.job().inventory
    )
    run = play(network, replace(network.job(), inventory=inventory), tmp_path, limit_s=45)
    assert tally(drawing, run, "hub")["requests"] > 300
    assert tally(drawing, run, "hub")["last_overrun_s"] < 20  # its addresses show from 10 s on


@known_issue("A last hop whose replies return by many ways")
def test_an_unlisted_last_hop_whose_echoes_come_back_by_chains_of_five_lengths(tmp_path):
    drawing = Drawing(12, seed=1)
    for site in range(80):
        chain = " ".join(["core", *(f"c#x{hop}" for hop in range(1 + site % 5)), "hub"])
        drawing.sites(chain, targets=25, fates=[Fate.DARK, Fate.UNREACHABLE, Fate.LOOP])
    all_fast(drawing).set("hub", inventory=False, rate=100, burst=10, fragments=Fragments.NONE)
    network = scattered(drawing.network())
    assert not overrun(drawing, play(network, network.job(), tmp_path, limit_s=20))


@known_issue("Strangers at a tight listed router's distance")
def test_a_tight_router_without_echoes_holds_up_no_other_networks_last_hops(tmp_path):
    drawing = Drawing(4, seed=1).sites("core b# edge#", 10, targets=20).sites("core x tight", 1, 1)
    drawing.set(" ".join(drawing.names), echoes=False, port_reply=PortReply.NONE)
    network = scattered(drawing.set("tight", inventory=True, rate=12).network())
    assert play(network, network.job(), tmp_path, limit_s=150).finished
