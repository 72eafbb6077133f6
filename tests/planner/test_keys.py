"""The packed set of searches' keys."""

from random import Random

from hopfleet.planner.model.keys import Keys


def test_keys_act_as_a_set_and_a_copy_goes_its_own_way():
    random = Random(1)
    # In four buckets, and of either sign.
    pool = [random.randrange(-(1 << 47), 1 << 47) << 16 | random.randrange(4) for _ in range(400)]
    keys, known = Keys(), set()
    for _ in range(20):
        added, removed = random.choices(pool, k=60), random.choices(pool, k=40)
        keys.update(added)
        known.update(added)
        copy = keys.difference(removed)
        assert {key for key in pool if key in keys} == known
        keys.clear()
        assert not any(key in keys for key in pool)
        keys, known = copy, known.difference(removed)
        assert {key for key in pool if key in keys} == known
