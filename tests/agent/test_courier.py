"""When an agent speaks to its shards."""

from random import Random

from hopfleet.agent.courier import Courier
from hopfleet.agent.prober import Prober
from hopfleet.agent.session import FIRST_BEAT_S, Session


def test_an_idle_agent_wakes_once_a_beat_however_many_shards_it_has():
    courier, asks, now = Courier(Prober(Random(0))), [], 0.0
    for shard in range(20):
        now = shard * FIRST_BEAT_S / 20
        courier.connect(Session("a", 1, Random(shard)), asks.append, now)
        courier.dispatch(now)
    while (now := courier.due_at) < 15 * FIRST_BEAT_S:
        courier.dispatch(now)
    times = [ask.clock for ask in asks if ask.clock >= 5 * FIRST_BEAT_S]
    assert (len(set(times)), len(times)) == (10, 200)
