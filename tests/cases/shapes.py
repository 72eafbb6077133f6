"""Ways to run a case on several shapes."""

import pytest

SEEDS = 20


def shapes(**named):
    """One run for each value of the argument `shape`."""
    return pytest.mark.parametrize("shape", named.values(), ids=named)


def seeded_shapes(**named):
    """For cases that depend on timing: the shapes take turns on the seeds."""
    turns = [(list(named)[seed % len(named)], seed) for seed in range(SEEDS)]
    runs = [pytest.param(named[name], seed, id=f"{name}-{seed}") for name, seed in turns]
    return pytest.mark.parametrize(("shape", "seed"), runs)
