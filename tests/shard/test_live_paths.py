"""A live trace shows the whole path, however slow, silent or alike its routers are."""

import pytest

from hopfleet.lab.emulator.drawing import Drawing
from hopfleet.lab.emulator.tables import Fate, Hashed, Quirk, Source
from hopfleet.lab.simulator import simulate
from hopfleet.shard.shard import Shard
from tests.shard.test_between_rounds import trace_live


class Done(Exception):
    pass


def traced(drawing, tmp_path):
    """In a running round, which a second site with a slow router keeps from ending."""
    network = drawing.sites("core slow", targets=200).set("slow", rate=2, inventory=True).network()
    shards, traces = [], []

    def make_shard(*arguments, **options):
        shards.append(Shard(*arguments, **options))
        return shards[-1]

    def look(now, _):
        if not traces:
            traces.append(shards[0].trace("v000", network.target(0)))
        assert now < 50, "a live trace is given a minute"
        if traces[0].done:
            raise Done

    with pytest.raises(Done):
        options = {"make_shard": make_shard, "progress": look, "progress_every_s": 2}
        simulate(network, network.job(), tmp_path, **options)

    def name(result):
        if result.responder in (None, result.target):
            return "host" if result.responder else "*"
        router = network.router_of(result.responder)
        return "shared" if router is None else drawing.names[router]

    return " ".join(map(name, traces[0].value)).removeprefix("gw0 up0 core ")


def site(chain, fate=Fate.ANSWERS):
    return Drawing(vantages=1).sites(chain, targets=1, fates=[fate])


def test_routers_with_one_shared_address_are_no_loop(tmp_path):
    drawing = site("core a b c d edge").set("a b c", answers_from="fe80::1")
    assert traced(drawing, tmp_path).endswith(" d edge host")


def test_a_router_that_answers_late_is_not_silent(tmp_path):
    assert traced(site("core a b edge").set("b", late_s=2.0), tmp_path) == "a b edge host"


def test_it_waits_for_neighbour_discovery(tmp_path):
    assert traced(site("core edge", Fate.LATE_UNREACHABLE), tmp_path) == "edge edge"


def test_it_goes_past_as_many_silent_routers_as_a_round_does(tmp_path):
    drawing = site("core a b c d e f g h edge").set("a b c d e f g h", silent=True)
    assert traced(drawing, tmp_path) == "* * * * * * * * edge host"


def test_it_ends_in_a_loop(tmp_path):
    assert traced(site("core a edge", Fate.LOOP), tmp_path).count("edge") < 4


def test_routers_that_forward_expired_packets_are_no_loop(tmp_path):
    drawing = site("core a b c d edge").set("a b", quirks=Quirk.FORWARDS_EXPIRED)
    assert traced(drawing, tmp_path).endswith("c d edge host")


def test_traces_to_dead_addresses_spare_a_router_that_refuses_late(tmp_path):
    fates = [Fate.ANSWERS, Fate.LATE_UNREACHABLE]
    drawing = Drawing(12, "gw# core").sites("core pop", targets=2, fates=fates)
    network = drawing.set("core gw#", inventory=True).set("pop", inventory=True, rate=20).network()
    batches = [[(n % 12, network.target(prefix, n + 1)) for n in range(36)] for prefix in (0, 1)]
    run, traces = trace_live(network, *batches, out=tmp_path)
    assert len(traces) == 72 and all(trace[-1].responder for trace in traces)
    assert not len(run.counters.overruns)


@pytest.mark.parametrize("blackout_s", [8, 10, 14])
def test_an_outage_in_mid_trace_is_no_silence(tmp_path, blackout_s):
    drawing = Drawing(blackout_at_s=0.3, blackout_s=blackout_s)
    network = drawing.sites("core a b c d e f edge", fates=[Fate.ANSWERS]).network()
    _, [trace] = trace_live(network, [(0, network.target(0))], out=tmp_path)
    assert "hears no replies" in str(trace) or all(hop.responder for hop in trace)


@pytest.mark.parametrize("at_s", [0.3, 2, 4, 6, 8])
def test_an_outage_behind_a_silent_router_is_no_end(tmp_path, at_s):
    drawing = Drawing(blackout_at_s=at_s, blackout_s=8)
    drawing.sites("core a b c edge", fates=[Fate.ANSWERS]).set("a", silent=True)
    network = drawing.network()
    _, [trace] = trace_live(network, [(0, network.target(0))], out=tmp_path)
    assert "hears no replies" in str(trace) or [bool(hop.responder) for hop in trace] == [
        *[True] * 3,
        False,
        *[True] * 4,
    ]


def test_three_routers_that_answer_from_one_global_address_are_no_loop(tmp_path):
    drawing = site("core a b c d edge").set("a b c", answers_from="2001:db8:ffff::1")
    assert traced(drawing, tmp_path).endswith(" d edge host")


@pytest.mark.parametrize("fate", [Fate.ANSWERS, Fate.DARK])
def test_routers_that_recur_behind_a_per_packet_balancer_are_no_loop(tmp_path, fate):
    drawing = Drawing().link("pp l1 l2 m").sites("core pp m n o p q edge", fates=[fate])
    drawing.set("pp", hashed=Hashed.PACKET).set("m", source=Source.LOOPBACK)
    network = drawing.network()
    asked = [[(0, network.target(0, n + 1))] for n in range(8)]
    _, traces = trace_live(network, *asked, out=tmp_path, took=(took := []))
    assert len(traces) == 8 and max(took) < 30, "none is walked twice"
    assert all(trace[-1].responder in (None, trace[-1].target) for trace in traces)
