"""An origin with very many prefixes must not hold a round up."""

from collections import Counter

from hopfleet.budget.pricing.witness import Witness
from hopfleet.core.bookings import SEEKING
from hopfleet.lab.emulator.drawing import Drawing
from hopfleet.lab.emulator.tables import Fate
from hopfleet.lab.simulator import simulate


def test_a_reviews_silences_are_charged_past_each_last_hop(tmp_path, monkeypatch):
    """One account for the whole origin would let only 50 a second through at each hop."""
    tell_silence, placed = Witness._tell_silence, Counter()

    def count(self, request, now, is_new):
        if request.flags & SEEKING and request.wait_s > 5:
            placed[
                self._responder_estimate.last_before(request.flow, request.hop_limit) is not None
            ] += 1
        return tell_silence(self, request, now, is_new)

    monkeypatch.setattr(Witness, "_tell_silence", count)
    network = Drawing().sites("core agg edge", targets=40, fates=[Fate.DARK]).network()
    assert simulate(network, network.job(), tmp_path).failures() == []
    assert placed[True] >= 40 and not placed[False]
