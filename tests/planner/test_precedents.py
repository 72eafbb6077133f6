"""Earlier trees that turned alike so far foretell a tree's other turns."""

import pytest

from hopfleet.planner import constants
from hopfleet.planner.forecasting.precedents import Precedents
from hopfleet.planner.model.tree import Evidence
from tests.planner.test_forecast import Experience, routers

# The routers "v" and "w" choose a provider each, and always the same one.
BY_P, BY_Q = ("v a p1 p2 gate $", "w p3 p2"), ("v a q1 q2 gate $", "w q3 q2")


def experience(history):
    known, precedents = Experience(dict.fromkeys([*BY_P, *BY_Q], 50)), Precedents()
    for chains in history:
        precedents.add(known.tree(*chains))
    return known, precedents


def advice(known, precedents, way):
    tree = known.tree(way, "p2 gate $", "q2 gate", doubt=0.1)
    precedents.match(tree)
    return known.look_ahead(tree)


@pytest.mark.parametrize(("way", "foretold"), [(BY_P[1], "a p1 p2"), (BY_Q[1], "a q1 q2")])
def test_one_vantages_turn_spares_anothers_probe(way, foretold):
    assert routers(advice(*experience([BY_P, BY_Q] * 100), way)) == foretold
    assert advice(*experience([BY_P, BY_Q] * 20), way).hop  # too few to choose from


def test_precedents_that_disagree_leave_the_probe_due():
    assert advice(*experience([BY_P, (BY_Q[0], BY_P[1])] * 100), BY_P[1]).hop


def test_a_guess_is_no_precedent():
    known, precedents = experience([])
    for _ in range(200):
        tree = known.tree(BY_P[1])
        for link in known.chain(BY_P[0]):
            tree.add(link, Evidence.GUESSED)
        precedents.add(tree)
    assert advice(known, precedents, BY_P[1]).hop


def test_the_oldest_trees_are_forgotten(monkeypatch):
    monkeypatch.setattr(constants, "KEPT_TREES", 200)
    known, precedents = experience([BY_P] * 200 + [BY_P[1:]] * 200)
    assert not any(known["a"].node.taken)
    assert advice(known, precedents, BY_P[1]).hop
