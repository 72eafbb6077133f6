"""Whichever step an outage strikes, the map keeps nothing of it, and calm rounds repeat no work."""

import pytest

from hopfleet.evidence.outages import OUTAGE_S
from hopfleet.lab.emulator.drawing import Drawing
from hopfleet.lab.emulator.tables import Fate, Hashed
from hopfleet.lab.simulator import Conditions, Incident, Mishap
from tests.planner.test_passing_ends import KINDS, disturb, retraced  # noqa: F401
from tests.shard.test_deep_outages import check_whole
from tests.support.scripted import Round

ORIGIN = range(8)


def drawn():
    """An origin whose prefixes come by two providers, and another origin."""
    drawing = Drawing().sites("core a#|b# p# q# r# s# t# edge", 2, 4, [Fate.ANSWERS])
    return drawing.sites("core other last", 1, 2, [Fate.ANSWERS])


def play(out, *incidents, drawing=None, outage=lambda _: None):
    network = (drawing or drawn()).network()
    network.routes["asn"][1] = network.routes["asn"][0]
    outage(network)
    return Round(network, network.job(), out, conditions=Conditions(incidents=incidents))


def times(result, step):
    began = result.run.manifest.started
    return sorted(row["time"] - began for row in result.rows("hops") if row["step"] == step)


@pytest.fixture(scope="module")
def calm(tmp_path_factory):
    return play(tmp_path_factory.mktemp("calm"))


def middle(result, step):
    sent = times(result, step)
    return sent[len(sent) // 2]


@pytest.mark.parametrize("step", ["span", "prove", "search", "member", "sample"])
@pytest.mark.parametrize("kind", KINDS)
def test_an_outage_costs_only_its_own_origin_a_second_trace(disturb, calm, tmp_path, kind, step):  # noqa: F811
    result = play(tmp_path, outage=lambda n: disturb(n, kind, ORIGIN, 4, middle(calm, step), 25))
    check_whole(result)
    # A loop shows a shared router in a false place, which can put other trees in doubt too.
    assert set() < retraced(result) <= set(range(10) if kind == "loop" else ORIGIN)


@pytest.mark.parametrize("crash_s", [5, 30])
def test_a_successor_asks_about_its_predecessors_silences(disturb, calm, tmp_path, crash_s):  # noqa: F811
    at_s = middle(calm, "sample")
    crash = Incident(at_s + crash_s, Mishap.CRASH, "shard")
    check_whole(play(tmp_path, crash, outage=lambda n: disturb(n, "hole", ORIGIN, 4, at_s, 5)))


@pytest.mark.parametrize(
    "traits",
    [{"silent": True}, {"rate": 5, "burst": 2}],
    ids=["a silent router", "an unlisted tight router"],
)
@pytest.mark.parametrize("hashed", [Hashed.PORTS, Hashed.PACKET])
def test_lasting_silences_outdate_nothing_and_are_waited_for_once(tmp_path, traits, hashed):
    result = play(tmp_path, drawing=drawn().set("a#", **traits).set("core", hashed=hashed))
    assert not retraced(result)
    traced_s = max(times(result, step)[-1] for step in ("census", "search", "member", "sample"))
    assert result.run.round_s < traced_s + 1.5 * OUTAGE_S


def test_lost_replies_in_a_loop_are_no_outage(tmp_path):
    network = Drawing(6, loss=0.02).sites("core a# b# edge#", 12, 2, [Fate.LOOP]).network()
    assert not retraced(Round(network, network.job(), tmp_path))
