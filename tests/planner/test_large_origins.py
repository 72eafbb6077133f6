"""An origin with very many prefixes must not hold a round up."""

from collections import Counter

from hopfleet.lab.emulator.drawing import Drawing
from hopfleet.lab.emulator.tables import Fate
from hopfleet.lab.simulator import simulate
from hopfleet.planner.census.block import Block
from hopfleet.shard.outlook import Outlook


def test_a_reviews_silences_are_charged_past_each_last_hop(tmp_path, monkeypatch):
    """One account for the whole origin would let only 50 a second through at each hop."""
    review, shadow_after_router = Block._review, Outlook.shadow_after_router
    is_reviewing, placed = False, Counter()

    async def begin_review(self):
        nonlocal is_reviewing
        await self._prober.sleep(20)  # until all earlier silences are charged
        is_reviewing = True
        await review(self)

    def count(self, request):
        found = shadow_after_router(self, request)
        if is_reviewing and request.wait_s > 5:
            placed[found is not None] += 1
        return found

    monkeypatch.setattr(Block, "_review", begin_review)
    monkeypatch.setattr(Outlook, "shadow_after_router", count)
    network = Drawing().sites("core agg edge", targets=40, fates=[Fate.DARK]).network()
    assert simulate(network, network.job(), tmp_path).failures() == []
    assert placed[True] >= 40 and not placed[False]
