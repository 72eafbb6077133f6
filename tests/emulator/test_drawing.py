"""Drawn networks route and answer as written."""

import pytest

from hopfleet.core.addresses import parse
from hopfleet.core.errors import InputError
from hopfleet.core.probes import Method, Outcome
from hopfleet.lab.emulator import Network, Routers
from hopfleet.lab.emulator.drawing import Drawing
from hopfleet.lab.emulator.tables import Fate, Filter
from hopfleet.lab.emulator.truth import visible_links


class Tracer:
    def __init__(self, drawing):
        self.network, self.names = drawing.network(), drawing.names
        self.routers, self.now_s = Routers(self.network), 0.0

    def probe(self, hop_limit, prefix=0, vantage=0, host=1, flow=0, after_s=1.0):
        self.now_s += after_s
        target = self.network.target(prefix, host)
        return self.routers.probe(vantage, Method.UDP, target, flow, flow, hop_limit, self.now_s)

    def trace(self, hops=6, **options):
        """Such as "a * b! host", with no answer, an Unreachable and the target's own answer."""
        return " ".join(self._name(self.probe(n + 1, **options)) for n in range(hops))

    def _name(self, answer):
        if answer is None or answer.router < 0:
            return "host" if answer else "*"
        return self.names[answer.router] + "!" * (answer.outcome == Outcome.UNREACHABLE)


def site(**options):
    return Drawing().sites("core agg edge", **options)


def test_each_site_keeps_to_its_chain_through_a_shared_hub():
    tracer = Tracer(Drawing().sites("core agg# hub edge#", 20, targets=1))
    for n in range(20):
        assert tracer.trace(prefix=n, vantage=2) == f"gw2 up2 core agg{n} hub edge{n}"
    assert len(set(tracer.network.job().targets.asn)) == 20


def test_branches_of_any_length_tie():
    tracer = Tracer(Drawing().sites("core a|b edge").link("core p q edge"))
    traces = {tracer.trace(flow=flow).removeprefix("gw0 up0 core ") for flow in range(30)}
    assert traces == {"a edge host", "b edge host", "p q edge"}


def test_a_route_changes_at_its_time(tmp_path):
    drawing = site().reroute("core agg edge", "core p q edge", at_s=10)
    tracer = Tracer(drawing)
    assert tracer.trace() == "gw0 up0 core agg edge host"
    assert tracer.trace(after_s=10) == "gw0 up0 core p q edge"
    tracer.network.save(tmp_path)
    assert Network.load(tmp_path).failures["at_s"].tolist() == [10]


def test_a_blackout_ends():
    tracer = Tracer(Drawing(blackout_at_s=1.5, blackout_s=2).sites("core agg edge"))
    assert tracer.trace() == "gw0 up0 * * edge host"


@pytest.mark.parametrize(
    ("filters", "trace"),
    [
        (Filter.DROPS_PROBES, "gw0 up0 * * * *"),
        (Filter.DROPS_PROBES | Filter.REJECTS, "gw0 up0 up0! up0! up0! up0!"),
        (Filter.DROPS_TIME_EXCEEDED, "gw0 up0 * * * host"),
        (Filter.RESETS_HOP_LIMIT, "gw0 up0 host host host host"),
    ],
)
def test_an_upstream_blinds_its_vantage_alone(filters, trace):
    tracer = Tracer(site().set("up0", filters=filters))
    assert tracer.trace() == trace
    assert tracer.trace(vantage=1) == "gw1 up1 core agg edge host"
    assert len(visible_links(tracer.network)) == len(visible_links(site().network())) - 1


def test_a_border_passes_the_listed_address_alone():
    tracer = Tracer(site().set("agg", filters=Filter.LISTED_ONLY))
    assert tracer.trace() == "gw0 up0 core agg edge host"
    assert tracer.trace(host=2) == "gw0 up0 core agg * *"


def test_odd_sources_and_late_replies():
    drawing = site(fates=[Fate.ANSWERS_AS_SIBLING, Fate.ANSWERS_AS_STRANGER])
    drawing.set("core", answers_from="destination").set("agg", answers_from="fe80::1", late_s=2)
    tracer = Tracer(drawing)
    target, locate = tracer.network.target(0), tracer.network.forwarder.locate
    assert [tracer.probe(n).responder for n in (3, 4)] == [target, parse("fe80::1")]
    assert tracer.probe(3).rtt_s < 1 < 2 < tracer.probe(4).rtt_s
    sibling, stranger = (tracer.probe(6, prefix).responder for prefix in (0, 1))
    assert sibling != target
    assert (locate(sibling), locate(stranger)) == ((0, -1), (-1, -1))


def test_each_source_has_a_bucket_of_its_own():
    tracer = Tracer(site(targets=30).set("edge", rate=1, burst=6, per_source=True))
    for vantage in range(3):
        assert sum(bool(tracer.probe(5, vantage=vantage, after_s=0.01)) for _ in range(9)) == 6
    assert tracer.network.floor_s == 10


def test_the_limit_on_unreachables_spares_time_exceeded():
    tracer = Tracer(site(fates=[Fate.UNREACHABLE]).set("edge", unreachable_rate=1))
    answered = [sum(bool(tracer.probe(n, after_s=0.05)) for _ in range(9)) for n in (6, 5)]
    assert answered == [1, 9]


@pytest.mark.parametrize(
    "draw",
    [
        Drawing,
        lambda: site().link("edge core"),
        lambda: site().set("egde", silent=True),
        lambda: site().reroute("core x edge", "core y edge", 1),
    ],
)
def test_a_senseless_drawing_is_refused(draw):
    with pytest.raises(InputError):
        draw().network()
