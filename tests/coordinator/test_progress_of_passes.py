"""A shard that traces its targets again is not shown as nearly done."""

from msgspec.structs import replace

from hopfleet.coordinator.state import Phase, Round, State, decode_state, encode_state
from hopfleet.coordinator.tallies import Tallies
from hopfleet.planner.notebook import gather
from hopfleet.shard.shard import Shard
from tests.coordinator.test_rounds import status_from
from tests.shard.test_inherited_rounds import NETWORK, stored
from tests.support import scripted


def test_progress_falls_back_with_a_new_pass_but_not_with_a_takeover(tmp_path):
    job = NETWORK.job()
    found = scripted.Round(NETWORK, job, tmp_path).run.batches

    def successor(saved):
        (shard := Shard(job, 1, 0, 2, 0.0, saved)).tick(0.0)
        return shard.status(0.0)

    state, tallies = State(round=Round(1, Phase.PROBING, 0.0)), Tallies()
    taken_over = successor(found)
    late = replace(taken_over, progress=0.95, targets_done=taken_over.targets)
    tallies.note(1, [late])
    state = decode_state(encode_state(tallies.entered(state)))
    assert status_from([taken_over], 1.0, state).progress == 0.9 * 0.95

    upgraded = successor(stored({"hops": gather(found)["hops"]}, 5)[:1])
    for answers in [upgraded], [late], []:  # a deposed owner may still answer
        status = status_from(answers, 1.0, state, tallies)
        assert (status.progress, status.targets_done) == (0, 0)
        assert status.probes >= late.probes

    # The time since the round's start says nothing of this pass's pace.
    status = status_from([replace(upgraded, progress=0.1)], 200.0, state, tallies)
    assert (status.progress, status.expected_end, status.late_s) == (0.9 * 0.1, None, 0)
    assert status.remark == "starting over"
