"""Whole rounds whose maps are known to fall short."""

import numpy as np
import pytest

from hopfleet.core.job import Settings
from hopfleet.lab.emulator.tables import Source
from tests.support.scripted import Script


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="known issue: a last hop with several faces"
)
def test_each_vantage_is_given_its_own_face_of_a_last_hop_whatever_flows_are_drawn(tmp_path):
    names = [f"v{n}" for n in range(8)]
    chains = [f"{name} a" for name in names] + ["a b c d", *[f"c x{n}" for n in range(6)]]
    script = Script(*chains, vantages=" ".join(names), prefixes={"c": 20, "d": 20})
    script.network.vantages["region"] = np.arange(8) % 4
    script.set("b c", source=Source.TO_SOURCE)
    for seed in range(32):  # about one in eight shows it
        result = script.run(tmp_path / str(seed), job={"settings": Settings(seed=seed)})
        assert result.score.paths.accuracy.share == 1, f"seed {seed}"
