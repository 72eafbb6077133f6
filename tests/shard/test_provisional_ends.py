"""A live trace that runs into silence answers soon, and says that its end is provisional."""

import pytest

from hopfleet.api.live import LOOK, live_trace
from hopfleet.core.addresses import parse
from hopfleet.lab.emulator.drawing import Drawing
from hopfleet.lab.emulator.tables import Fate
from tests.shard.test_between_rounds import trace_live


def traced(drawing, out, look=LOOK):
    network, took = drawing.network(), []
    _, [results] = trace_live(network, [(0, network.target(0))], out=out, look=look, took=took)
    if not isinstance(results, list):
        return str(results), took[0]
    answer = live_trace("v000", network.target(0), results)
    last = drawing.names[network.router_of(parse(answer.last_hop))]
    return f"{answer.ending} at {last}" + ", provisional" * answer.provisional, took[0]


def site(fate, **options):
    return Drawing(**options).sites("core a b c d e f edge", targets=1, fates=[fate])


def test_a_dark_prefix_is_answered_in_six_seconds(tmp_path):
    end, took_s = traced(site(Fate.DARK), tmp_path)
    assert end == "dark at edge, provisional" and took_s < 6


@pytest.mark.parametrize(
    ("fate", "ending"),
    [(Fate.ANSWERS, "reached"), (Fate.NO_ROUTE, "unreachable"), (Fate.LOOP, "loop")],
)
def test_any_other_end_is_final_even_behind_a_silent_router(tmp_path, fate, ending):
    assert traced(site(fate).set("b", silent=True), tmp_path)[0] == f"{ending} at edge"


def test_it_looks_past_the_silent_routers_that_the_map_knows(tmp_path):
    drawing = site(Fate.DARK).set("b c d e", silent=True)
    assert traced(drawing, tmp_path, LOOK + 4)[0].startswith("dark at edge")


@pytest.mark.parametrize("at_s", [0.3, 0.8, 1.3])
def test_a_vantages_outage_is_not_even_a_provisional_end(tmp_path, at_s):
    end, _ = traced(site(Fate.ANSWERS, blackout_at_s=at_s, blackout_s=8), tmp_path)
    assert end == "reached at edge" or "hears no replies" in end


def test_a_distant_dark_prefix_is_answered_as_soon(tmp_path):
    drawing = Drawing().sites("core a b c d e f g h i j k edge", targets=1, fates=[Fate.DARK])
    end, took_s = traced(drawing.set("a b c d e f g h i j k edge", late_s=0.3), tmp_path)
    assert end == "dark at edge, provisional" and took_s < 6


@pytest.mark.parametrize("fate", [Fate.LATE_UNREACHABLE, Fate.NO_ROUTE])
def test_looking_ahead_spares_a_router_that_refuses(tmp_path, fate):
    drawing = Drawing(12, "gw# core").sites("core a pop", targets=2, fates=[Fate.DARK, fate])
    drawing.set("a pop", late_s=0.25)
    network = drawing.set("core gw#", inventory=True).set("pop", inventory=True, rate=20).network()
    batches = [[(n % 12, network.target(prefix, n + 1)) for n in range(36)] for prefix in (0, 1)]
    run, traces = trace_live(network, *batches, out=tmp_path, look=LOOK)
    assert len(traces) == 72 and all(isinstance(each, list) for each in traces)
    assert not len(run.counters.overruns)
