"""A claim may wait long for its slot, and its route may change meanwhile."""

import pytest

from hopfleet.core.probes import Method, Outcome, Result
from hopfleet.lab.emulator.drawing import Drawing
from hopfleet.planner.notebook import Notebook
from hopfleet.planner.probing import Flow
from hopfleet.shard.dispatcher import Dispatcher
from hopfleet.shard.lease_issuer import LeaseIssuer

OLD, NEW, THIRD = (bytes([0x20, n]) + bytes(14) for n in range(3))


class Way:
    """One vantage's probes toward one prefix, at one hop."""

    def __init__(self):
        network = Drawing().sites("core edge").network()
        self.target, self.leased = network.target(0), []
        lease_issuer = LeaseIssuer(network.job(), 1, 1, 0.0)
        lease_issuer.is_alive, lease_issuer.lease = (
            lambda _: True,
            lambda _, probe: self.leased.append(probe),
        )
        self.prober = Dispatcher(network.job(), 0, lease_issuer, Notebook(), 0.0)
        self.prober.booker.accept = lambda slots, _: slots

    def claim(self, *footprint):
        self.prober.probe(Flow(0, Method.UDP, self.target, 0), 5, footprint, ("sample",))
        [claim] = self.prober._claims(0.0)
        return claim

    def send(self, claim, responder):
        """Gives it a slot. Whether its probe left."""
        self.prober.lease([(claim[0], 1.0)], 0.0, 10.0)
        if not self.leased:
            return False
        head = self.leased.pop().id, Method.UDP, self.target, 0, 5
        self.prober.deliver(0, [Result(*head, Outcome.TIME_EXCEEDED, responder)])
        return True


@pytest.mark.parametrize("was_surprise", [False, True])
def test_a_waiting_probe_is_booked_anew_once_when_its_guess_fails(was_surprise):
    way = Way()
    if was_surprise:
        assert way.send(way.claim(), OLD)
    first, second, third = (way.claim((OLD, 0.5)) for _ in range(3))
    assert way.send(first, OLD) and way.send(second, NEW)
    assert not way.send(third, NEW)
    [again] = way.prober._claims(0.0)
    assert NEW in dict(again[-1])
    assert way.send(way.claim(), THIRD) and way.send(again, NEW)


def test_probes_without_a_guess_keep_their_slots():
    way = Way()
    first, second = way.claim(), way.claim()
    assert way.send(first, OLD) and way.send(second, NEW)
