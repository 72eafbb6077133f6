"""Where a flow is thought to go, and when that is worth a probe."""

import pytest

from hopfleet.planner.forecasting.forecast import Forecast, Step
from hopfleet.planner.forecasting.stretches import Stretches
from tests.support.graphs import NamedGraph, address, name_of


class Experience(NamedGraph):
    """Each chain has been taken by so many trees."""

    def __init__(self, trees):
        super().__init__()
        self.stretches = Stretches(self.end.node)
        self.forecast = Forecast(self.stretches)
        for chain, times in trees.items():
            arcs = [None, None, *(link.arc for link in self.chain(chain))]
            for _ in range(times):
                for earlier, arc, taken in zip(arcs, arcs[1:], arcs[2:], strict=False):
                    self.stretches.learn(taken, arc, earlier)

    def responder_estimate(self, chain):
        *_, earlier, arc = None, *(link.arc for link in self.chain(chain))
        return self.stretches.responder_estimate(arc.far, arc, earlier)

    def chances(self, chain):
        return {
            name_of(arc.far): chance
            for arc, chance in self.responder_estimate(chain).chances.items()
        }

    def look_ahead(self, tree, **options):
        start = Step(self["v"].node, 0, None, None)
        return self.forecast.look_ahead(tree, start, {}, 30, **{"must_probe": False} | options)

    def bridge(self, tree, reply, hop, asked=()):
        start = Step(self["v"].node, 0, None, None)
        return self.forecast.bridge(tree, start, self[reply], hop, dict(asked))


def routers(advice):
    return " ".join(name_of(step.node) for step in advice.path)


def test_the_way_into_a_router_tells_the_way_out():
    known = Experience({"a hub x": 20, "b hub y": 20})
    assert known.chances("a hub")["x"] > 0.95
    assert known.chances("b hub")["y"] > 0.95


def test_two_routers_back_tell_more_than_one():
    known = Experience({"a m hub x": 20, "b m hub y": 20})
    assert known.chances("a m hub")["x"] > 0.95
    assert known.chances("m hub") == pytest.approx({"x": 0.5, "y": 0.5}, abs=0.1)


def test_a_new_way_in_counts_ways_and_not_trees():
    known = Experience({"a hub x": 500, "b hub y": 1, "c hub y": 1, "d hub y": 1})
    assert list(known.chances("new hub")) == ["y", "x"]


def test_the_unseen_keeps_a_share_that_falls_with_experience():
    responder_estimates = [
        Experience({"a b c": times}).responder_estimate("a b") for times in (1, 10, 100)
    ]
    assert (
        responder_estimates[0].novelty
        > responder_estimates[1].novelty
        > responder_estimates[2].novelty
        > 0
    )
    for responder_estimate in responder_estimates:
        assert sum(
            responder_estimate.chances.values()
        ) + responder_estimate.novelty == pytest.approx(1)


def test_a_link_that_another_shard_found_gets_a_chance():
    known = Experience({"a b c": 10})
    assert list(known.chances("a b")) == ["c"]
    known.chain("b d")
    assert list(known.chances("a b")) == ["c", "d"]


def test_a_way_that_never_forked_takes_no_probe():
    known = Experience({"v a b c": 2_000})
    tree = known.tree("c d $")
    assert routers(known.look_ahead(tree)) == "a b c"
    assert known.look_ahead(tree, must_probe=True).hop


def test_a_fork_is_probed_behind_it_and_both_sides_are_charged():
    known = Experience({"v a b x p": 500, "v a b y q": 500})
    advice = known.look_ahead(known.tree("p z $", "q z"))
    assert advice.hop == 3
    assert dict(advice.footprint) == pytest.approx(dict.fromkeys(map(address, "xy"), 0.5), abs=0.05)


def test_a_fork_is_probed_further_on_where_its_routers_are_hot():
    known = Experience({"v a b x p": 500, "v a b y q": 500})
    known["x"].node.price = known["y"].node.price = 30
    assert known.look_ahead(known.tree("p z $", "q z")).hop == 4


def test_a_reply_settles_the_one_way_that_leads_to_it():
    known = Experience({"v a b x p": 2_000, "v a b y q": 2_000})
    assert routers(known.bridge(known.tree("q z $", doubt=0.02), "q", 4)) == "a b y q"


def test_two_ways_to_one_reply_are_told_apart_between_their_fork_and_it():
    known = Experience({"v a b x z": 500, "v a b y z": 500})
    assert known.bridge(known.tree("z $"), "z", 4).hop == 3


def test_no_way_fits_a_reply_at_another_distance():
    known = Experience({"v a b c": 10})
    assert known.bridge(known.tree("c $"), "c", 4) is None


def test_a_silent_hop_that_was_asked_picks_the_way_that_has_one():
    known = Experience({"v a b z": 10, "v a * z": 10})
    assert routers(known.bridge(known.tree("z $", doubt=0.1), "z", 3, {2: None})) == "a z"
