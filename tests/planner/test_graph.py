from types import SimpleNamespace

import pytest

from hopfleet.planner.graph import OFTEN_SCRAMBLED, Graph

A, B, C = (bytes([n]) * 16 for n in (1, 2, 3))
ELSEWHERE = [bytes([n]) * 16 for n in range(10, 10 + OFTEN_SCRAMBLED)]


@pytest.mark.parametrize(
    ("scrambled", "seen_by", "doubted"),
    [
        ([A], 0b01, True),
        (ELSEWHERE, 0b01, True),
        (ELSEWHERE[:2], 0b01, False),
        (ELSEWHERE, 0b11, False),
    ],
    ids=["at one end", "often", "seldom and elsewhere", "a steady vantage saw it too"],
)
@pytest.mark.parametrize("gap", [0, 1])
def test_a_shortcut_is_doubted_if_only_scrambled_vantages_saw_it(scrambled, seen_by, doubted, gap):
    notes = []
    ledger = SimpleNamespace(identity=lambda a: a, account=lambda _: SimpleNamespace())
    graph = Graph(ledger, SimpleNamespace(note=lambda _, *row: notes.append(row)))
    for link in (A, B, 0), (B, C, 0), (A, C, gap):
        graph.confirm(link)
        graph.seen_by[link] = seen_by
    for address in scrambled:
        graph.scramble(0, address, 0)
    graph.note_doubts()
    assert [row[:3] for row in notes if row[3]] == [(A, C, gap)] * doubted


@pytest.mark.parametrize(
    ("true", "skipping", "confirmed"), [(20, 10, {(B, C, 0)}), (11, 10, set())]
)
def test_of_unproven_links_into_an_address_one_that_prevails_stands(true, skipping, confirmed):
    graph = Graph(SimpleNamespace(identity=lambda a: a), SimpleNamespace(note=lambda *_: None))
    graph.sightings.update({(B, C, 0): true, (A, C, 0): skipping})
    graph.doubters = {link: {0} for link in graph.sightings}
    graph.sightings[A, B, 0] = 1
    graph.note_doubts()
    assert graph.links == confirmed


@pytest.mark.parametrize(
    ("blocks_by_vantage", "at_source"),
    [([], False), ([20], True), ([20, 20], True), ([20, 20, 20], False), ([20, 1], False)],
    ids=["none", "one", "a tenth", "too many", "one meets it only here"],
)
def test_a_balancer_lies_near_the_few_vantages_that_meet_it_everywhere(
    blocks_by_vantage, at_source
):
    graph = Graph(SimpleNamespace(account=lambda _: SimpleNamespace()), None)
    for vantage, blocks in enumerate(blocks_by_vantage):
        for block in range(blocks):
            graph.scramble(vantage, A, priority=2 * block)
    assert graph.is_scrambled_at_source(graph.scrambled_for(0), vantages=20) == at_source
