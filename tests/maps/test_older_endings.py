"""A map whose index keeps no pair's arrival, code or watched ending, as earlier releases wrote."""

from dataclasses import replace

import pytest

from hopfleet.lab.emulator.tables import Fate
from hopfleet.mapfile import index as ix
from tests.maps.test_watched_traces import ENDINGS, PROMPT, answers, by_source, drawn, watch_all


def older(map_):
    bare = {"refusals": ix.Refusals(), "watched_ends": ix.WatchedEnds(), "arrivals": ix.Arrivals()}
    map_.index = replace(map_.index, watched=ix.Traces(), **bare)
    return map_


@pytest.mark.parametrize(
    ("chain", "fate"),
    [("core c# edge#", fate) for fate in PROMPT]
    # A loop that has two ways in may end in `unknown`, and is then rightly in doubt.
    + [("core c# a#|b# edge#", fate) for fate in PROMPT if fate != Fate.LOOP],
)
def test_watched_pairs_keep_their_own_endings(tmp_path, chain, fate):
    network = drawn(chain, [fate] * 2).network()
    for _, _, line, route in answers(network, older(watch_all(network, tmp_path))):
        assert (line.ending, line.unmeasured, line.borrowed) == (ENDINGS[fate][0], [], False)
        assert (route.ending, route.borrowed) == (line.ending, False)
        # Such a map has no code for a refusal from an interface that the tracing vantage never met.
        assert route.code == ENDINGS[fate][1] or ("|" in chain and route.code is None)


def test_a_pair_that_fares_otherwise_is_not_given_the_prefixs_ending(tmp_path, monkeypatch):
    fates = [(Fate.ANSWERS, other) for other in (Fate.DARK, Fate.LOOP)] * 2
    fates += [pair[::-1] for pair in fates if Fate.LOOP in pair]
    network = by_source(monkeypatch, fates)
    for vantage, target, line, route in answers(network, older(watch_all(network, tmp_path))):
        own = ENDINGS[fates[target][vantage > 1]][0]
        assert line.ending in (own, "inconclusive") or line.borrowed
        assert route.ending == own or route.borrowed or route.status == "unfinished"
