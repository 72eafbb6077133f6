from random import Random

from hopfleet.budget.pricing.agenda import STEPS_PER_S, Agenda


def test_each_item_comes_due_once_and_never_early():
    random, agenda, start, tick_s = Random(0), Agenda(), 1.8e9, 0.003
    times = [start + random.uniform(0, 2) for _ in range(1_000)]
    for time in times:
        agenda.add(time, time)
    assert sorted(agenda) == sorted(times)
    ticks = (start + n * tick_s for n in range(700))
    lates = [now - time for now in ticks for time in agenda.take_due(now)]
    assert len(lates) == len(times) and 0 <= min(lates) <= max(lates) <= 1 / STEPS_PER_S + tick_s
