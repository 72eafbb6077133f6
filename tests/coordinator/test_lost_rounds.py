"""A restore forgets a round that was running, while its agents still hold results of it."""

from hopfleet.coordinator.recovery import reminded
from hopfleet.coordinator.state import Phase, Round, State
from hopfleet.core.history import Memory


def state(number, phase):
    return State(round=Round(number=number, phase=phase, started=0.0, shards=1), editions=())


def test_the_number_of_a_lost_round_is_not_used_again():
    backup = state(1, Phase.PUBLISHED)
    running = state(2, Phase.PROBING)
    memories = [running.history.added_to(Memory())]
    assert reminded(backup, memories).next_round == 3
    assert reminded(running, memories) == running
