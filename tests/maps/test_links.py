"""Links judged from results alone. In a path, None is an unanswered probe."""

import pyarrow.parquet as pq
import pytest

from hopfleet.core.findings import Ending, Purpose
from hopfleet.core.probes import Outcome
from hopfleet.evidence.ends import Basis
from tests.support.maps import Sketch, path_of, short


def verdicts(sketch, directory):
    """By (near, far, gap): None for a link, or why it is doubtful."""
    sketch.build(directory)
    rows = [
        row
        for name in ("links", "doubtful_links")
        for row in pq.read_table(directory / f"{name}.parquet").to_pylist()
    ]
    return {(short(r["near"]), short(r["far"]), r["gap"]): r.get("why") for r in rows}


def traces(sketch, *paths, flow=0, **changes):
    for path in paths:
        sketch.probe(0, 0, path, flow=flow, **changes)
    return sketch


@pytest.mark.parametrize(("times", "why"), [(1, "unconfirmed"), (9, "unconfirmed"), (10, None)])
def test_two_hops_are_a_link_once_they_have_answered_again(tmp_path, times, why):
    assert verdicts(traces(Sketch(), *[[1, 2]] * times), tmp_path) == {(1, 2, 0): why}


def test_hops_of_different_flows_and_of_the_sample_make_no_link(tmp_path):
    sketch = traces(Sketch(), *[[5, 6]] * 20, flow=7, purpose=Purpose.SAMPLE)
    for _ in range(20):
        sketch.hop(0, 0, 1, 1)
        sketch.hop(0, 0, 2, 2, flow=1)
        sketch.hop(1, 0, 2, 3)
        sketch.hop(0, 0, 2, 4, target="2001:db8:1::2")
    assert verdicts(sketch, tmp_path) == {}


def test_ends_that_never_answered_at_the_same_time_may_span_a_route_change(tmp_path):
    sketch = Sketch()
    for hop in [1] * 20 + [2] * 20:
        sketch.hop(0, 0, hop, hop)
    assert verdicts(sketch, tmp_path) == {(1, 2, 0): "unconfirmed"}


def test_a_per_packet_diamond_is_doubtful_until_a_steady_flow_crosses_it(tmp_path):
    sketch = traces(Sketch(), *[[1, 2, 4, 6, 7], [1, 3, 5, 6, 7]] * 10)
    traces(traces(sketch, *[[2, 4]] * 15, flow=1), *[[3, 5]] * 10, flow=2)
    inside = [(1, 2), (1, 3), (2, 5), (3, 4), (3, 5), (4, 6), (5, 6)]
    doubted = {(*pair, 0): "per_packet" for pair in inside}
    assert verdicts(sketch, tmp_path) == doubted | {(2, 4, 0): None, (6, 7, 0): None}


def test_runs_among_many_losses_may_be_chance(tmp_path):
    sketch = traces(Sketch(), *[[1, None], [None, 2]] * 3, *[[1, 2]] * 10)
    assert verdicts(sketch, tmp_path) == {(1, 2, 0): "unconfirmed"}


def test_one_end_cannot_repeat_for_both(tmp_path):
    sketch = traces(Sketch(), [1, 2], *[[1]] * 30)
    assert verdicts(sketch, tmp_path) == {(1, 2, 0): "unconfirmed"}


def test_a_planners_verdict_is_withdrawn_when_its_flow_turns_out_to_waver(tmp_path):
    sketch = traces(Sketch(), *[[1, 4]] * 10, [2, 3], [2, 4], [1, 3])
    sketch.link([1, 4])
    assert verdicts(sketch, tmp_path)[1, 4, 0] == "per_packet"


@pytest.mark.parametrize(("times", "why"), [(10, "unconfirmed"), (15, None)])
def test_a_shortcut_past_a_known_router_needs_more(tmp_path, times, why):
    sketch = traces(traces(Sketch(), *[[1, 2, 3]] * 10), *[[1, 3]] * times, flow=1)
    assert verdicts(sketch, tmp_path)[1, 3, 0] == why


@pytest.mark.parametrize(("vantage", "why"), [(0, "per_packet"), (1, None)])
def test_one_sighting_is_not_enough_where_its_vantage_saw_an_end_waver(tmp_path, vantage, why):
    sketch = Sketch()
    for flow, path in enumerate([[1, 7], [2, 7], [1, 8], [2, 8], [1, 9]]):
        traces(sketch, *[path] * 15, flow=flow)
    traces(sketch, [2, 9], flow=8).link([2, 9])
    for responder in 1, 2:
        sketch.hop(vantage, 1, 1, responder)
    assert verdicts(sketch, tmp_path)[2, 9, 0] == why


@pytest.mark.parametrize(("times", "why"), [(3, "unconfirmed"), (4, None)])
def test_a_gap_needs_lasting_silence(tmp_path, times, why):
    sketch = traces(Sketch(), *[[1, None, 3]] * times)
    for _ in range(10):
        sketch.hop(0, 0, 1, 1)
        sketch.hop(0, 0, 3, 3)
    assert verdicts(sketch, tmp_path) == {(1, 3, 1): why}


def test_silence_after_the_last_answer_may_be_an_outage(tmp_path):
    sketch = Sketch()
    for hop, responder in [(1, 1), (3, 3)] * 10 + [(2, None)] * 9:
        sketch.hop(0, 0, hop, responder)
    assert verdicts(sketch, tmp_path) == {(1, 3, 1): "unconfirmed"}


@pytest.mark.parametrize(
    ("times", "lost", "why"), [(4, 0, "unconfirmed"), (10, 0, None), (10, 3, "rate_limited")]
)
def test_a_silence_in_the_place_of_a_known_router_is_doubted(tmp_path, times, lost, why):
    sketch = traces(Sketch(), *[[1, 2, 3]] * 10, *[[1, None, 3]] * lost)
    traces(sketch, *[[1, None, 3]] * times, flow=1)
    sketch.link([1, None, 3])
    assert verdicts(sketch, tmp_path)[1, 3, 1] == why


@pytest.mark.parametrize("nameless", ["fd00::1", "2001:db8:1::1"], ids=["local", "as the target"])
def test_a_silence_in_the_place_of_a_router_without_identity_is_doubted(tmp_path, nameless):
    sketch = traces(traces(Sketch(), *[[1, None, 3]] * 20), [1, nameless], flow=1)
    assert verdicts(sketch, tmp_path / "before")[1, 3, 1] is None
    traces(sketch, [5, nameless, 3], flow=2)
    assert verdicts(sketch, tmp_path / "after")[1, 3, 1] == "rate_limited"


def test_a_limit_learned_at_another_interface_puts_a_gap_in_doubt(tmp_path):
    sketch = traces(traces(Sketch(), *[[5, 2, 3]] * 10), *[[1, None, 3]] * 10, flow=1)
    sketch.add("identities", 2, 20)
    sketch.add("limits", 20, 0, 10.0, 0)
    assert verdicts(sketch, tmp_path / "before")[1, 3, 1] is None
    traces(sketch, [1, 20], flow=2)  # so that router may be in the gap
    assert verdicts(sketch, tmp_path / "after")[1, 3, 1] == "rate_limited"


def test_a_limited_router_puts_a_gap_in_doubt_though_its_own_links_are_doubtful(tmp_path):
    sketch = traces(Sketch(), *[[1, None, 3]] * 20)
    traces(sketch, [1, 2, 3], [5, None, 4], [1, None, 3], [5, 2, 4], flow=1)
    sketch.link([1, None, 3])
    found = verdicts(sketch, tmp_path)
    assert found[1, 2, 0] == found[2, 3, 0] == "per_packet"
    assert found[1, 3, 1] == "rate_limited"


def test_a_per_packet_branch_beside_a_silent_one_is_not_taken_for_a_limited_router(tmp_path):
    sketch = traces(Sketch(), *[[1, None, 3]] * 20)
    traces(sketch, *[[1, 2, 3], [1, None, 4], [1, None, 3], [1, 2, 4]] * 2, flow=1)
    sketch.link([1, None, 3])
    assert verdicts(sketch, tmp_path)[1, 3, 1] is None


def test_nor_is_a_router_that_only_a_vantage_behind_such_a_balancer_has_seen_there(tmp_path):
    sketch = traces(Sketch(), *[[1, None, 3]] * 20)
    for path in [1, 2, 3], [5, None, 4], [1, None, 3], [5, 2, 4]:
        sketch.probe(1, 0, path)
    sketch.link([1, None, 3])
    assert verdicts(sketch, tmp_path)[1, 3, 1] is None


def test_a_router_that_forwards_expired_packets_is_a_silent_hop(tmp_path):
    sketch = Sketch()
    sketch.route(0, 0, [9, 1, None, 3, 4])
    sketch.rows["hops"].clear()
    sketch.link([1, 3])
    for hop, responder, quoted in [(2, 1, 1), (3, 3, 0), (4, 3, 1)] * 10:
        sketch.hop(0, 0, hop, responder, quoted_hop_limit=quoted)
    proven = dict.fromkeys([(9, 1, 0), (1, 3, 1), (3, 4, 0)])
    assert verdicts(sketch, tmp_path) == proven | {(1, 3, 0): "expired"}
    assert path_of(sketch.build(tmp_path / "again"), 0, 0) == "9 1! * 3! 4"


@pytest.mark.parametrize(
    ("responder", "reply", "is_link"),
    [
        (2, {"outcome": Outcome.UNREACHABLE}, True),
        (2, {"outcome": Outcome.UNREACHABLE, "quoted_hop_limit": 2}, False),
        (2, {"outcome": Outcome.UNREACHABLE, "code": 4}, False),
        ("2001:db8:1::1", {}, False),
    ],
)
def test_only_a_router_at_that_hop_ends_a_link(tmp_path, responder, reply, is_link):
    sketch = Sketch()
    for _ in range(10):
        sketch.hop(0, 0, 1, 1)
        sketch.hop(0, 0, 2, responder, **reply)
    assert verdicts(sketch, tmp_path) == ({(1, 2, 0): None} if is_link else {})


def test_no_gap_spans_a_router_without_an_address_of_its_own(tmp_path):
    sketch = traces(Sketch(), *[[1, "fd00::1", 3, "2001:db8:1::1", 5]] * 20)
    shared = dict.fromkeys([(1, "fd00::1", 0), ("fd00::1", 3, 0)], "shared_address")
    assert verdicts(sketch, tmp_path) == shared


@pytest.mark.parametrize(
    ("start", "elsewhere", "path"),
    [
        ([None], [None, 2], "* 2! 3!"),
        ([None], [1], "1 2! 3!"),
        ([None, None], [None, 8], "? ? 2! 3!"),
    ],
)
def test_a_vantages_other_probes_refute_silence_at_the_start(tmp_path, start, elsewhere, path):
    sketch = Sketch()
    sketch.route(0, 0, [*start, 2, 3])
    sketch.probe(0, 1, elsewhere)
    sketch.probe(1, 1, [7])
    assert path_of(sketch.build(tmp_path), 0, 0).replace("*!", "*") == path


def test_an_answer_on_another_branch_leaves_silence_at_the_start(tmp_path):
    sketch = Sketch()
    sketch.route(0, 0, [None, None, 2, 3])
    sketch.probe(0, 1, [None, 8])
    sketch.link([8, 9, 3])
    assert path_of(sketch.build(tmp_path / "branch"), 0, 0) == "* * 2! 3!"
    sketch.link([8, 2])
    assert path_of(sketch.build(tmp_path / "in the gap"), 0, 0) == "? ? 2! 3!"


@pytest.mark.parametrize("is_outdated", [False, True])
def test_no_link_is_implied_between_answers_from_before_and_after_a_change(tmp_path, is_outdated):
    """1 and 2 lead to the same two loopbacks, as one router's addresses would."""
    sketch = traces(Sketch(), *[[1, 3]] * 10)
    if is_outdated:
        sketch.add("outdated", 0, next(sketch.ids))
    traces(sketch, *[[2, 4]] * 10)
    for path in [1, 3], [2, 4], [1, 5], [1, 6], [2, 5], [2, 6]:
        sketch.link(path)
    sketch.link([2, 3], per_packet=True)
    assert verdicts(sketch, tmp_path)[2, 3, 0] == "per_packet"


def test_an_implied_link_is_unconfirmed_until_its_own_ends_have_answered_again(tmp_path):
    """The route moves from 2 7 to 1 9 between two probes of one flow, which so reads 2 9."""
    sketch = Sketch()
    for flow, path in enumerate([[1, 7], [2, 7], [1, 8], [2, 8], [1, 9]]):
        traces(sketch, *[path] * 10, flow=flow)
    traces(sketch, [2, 9], flow=8)
    assert verdicts(sketch, tmp_path)[2, 9, 0] == "unconfirmed"


@pytest.mark.parametrize(
    ("paths", "why"),
    [([[1, 2]], "unconfirmed"), ([[1, 2]] * 10, None), ([[1, 2]] * 10 + [[1, 3]], "per_packet")],
    ids=["one sighting", "a proof", "a later answer against it"],
)
def test_a_planners_verdict_counts_only_with_its_results(tmp_path, paths, why):
    sketch = traces(Sketch(), *paths, time=1.7e9)
    sketch.link([1, 2])
    assert verdicts(sketch, tmp_path)[1, 2, 0] == why


@pytest.mark.parametrize("outdated", [10, 20], ids=["in mid-proof", "afterwards"])
def test_a_proof_stands_though_its_prefix_is_traced_again(tmp_path, outdated):
    sketch = traces(Sketch(), *[[1, 2]] * 10, time=1.7e9)
    sketch.link([1, 2])
    sketch.add("outdated", 0, outdated)
    assert verdicts(sketch, tmp_path) == {(1, 2, 0): None}


@pytest.mark.parametrize(("leads_on", "why"), [(True, "unconfirmed"), (False, None)])
def test_unless_it_leads_back_over_the_link_that_it_came_by(tmp_path, leads_on, why):
    """The loop's other direction was never proved. Alone, they may be an egress and its peer."""
    near, far, onward = "2001:db8:b::6249", "2001:db8:b::624a", "2001:db8:c::1"
    sketch = traces(Sketch(), *[[near, far]] * 10, time=1.7e9)
    sketch.link([near, far])
    sketch.add("outdated", 0, next(sketch.ids))
    traces(sketch, *[[near, onward]] * 10 * leads_on, time=1.7e9)
    assert verdicts(sketch, tmp_path)[near, far, 0] == why


def test_nor_is_a_step_a_link_by_which_a_flow_came_back_to_a_router(tmp_path):
    """The prefix does not loop, and the first of the two answers from 2 is outdated."""
    sketch = Sketch()
    sketch.route(1, 0, [1, 2, 4], time=1.7e9)
    sketch.hop(0, 0, 2, 2, time=1.7e9)
    sketch.add("rerouted", 0, 0, next(sketch.ids))
    for _ in range(10):
        sketch.hop(0, 0, 3, 3, time=1.7e9 + 42)
        sketch.hop(0, 0, 4, 2, time=1.7e9 + 42)
    sketch.link([3, 2])
    assert verdicts(sketch, tmp_path)[3, 2, 0] is not None


@pytest.mark.parametrize("ending", [Ending.DARK, Ending.LOOP])
@pytest.mark.parametrize("round_trip", [[None, None, 3, 2, 3], [None, 2, 3, 2]])
def test_nor_one_that_was_proved_by_a_flow_that_only_stepped_back(tmp_path, ending, round_trip):
    """Another flow has gone round that loop. The prefix may truly loop, further on."""
    sketch = Sketch()
    sketch.route(0, 0, [1, 2, 3, 4, 5], time=1.7e9)
    sketch.add("ends", 0, ending, 0, 0, 5, 5, Basis.SINGLE)
    sketch.add("outdated", 0, next(sketch.ids))
    sketch.add("retraced", 0, next(sketch.ids))
    sketch.probe(0, 0, round_trip, flow=7, time=1.7e9 + 50)
    for _ in range(10):
        sketch.probe(0, 0, [None, None, 3, 2], flow=8, time=1.7e9 + 50)
    sketch.link([3, 2])
    assert verdicts(sketch, tmp_path)[3, 2, 0] is not None


def test_and_though_its_flow_later_takes_a_detour_for_a_while(tmp_path):
    sketch = traces(Sketch(), *[[1, 2]] * 10, [None, 1], [None, 2], time=1.7e9)
    sketch.link([1, 2])
    sketch.add("outdated", 0, next(sketch.ids))
    assert verdicts(sketch, tmp_path) == {(1, 2, 0): None}
