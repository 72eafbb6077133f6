"""The fifth promise lets a target be unstable or ambiguous only for a cause in the network."""

from dataclasses import replace

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
import pytest
from msgspec.structs import replace as reshaped

from hopfleet.core.addresses import text
from hopfleet.lab.emulator import Counters
from hopfleet.lab.emulator.buckets import TALLY
from hopfleet.lab.emulator.changes import Change, Kind
from hopfleet.lab.emulator.drawing import Drawing
from hopfleet.lab.emulator.tables import Fate
from hopfleet.lab.faults.promises import Evidence, overload_only_delays

DRAWING = Drawing().sites("core agg# edge#", 2, 2, [Fate.DARK, Fate.LOOP])


def breaches(directory, network, reason, changes=(), candidates="agg0 edge0"):
    """The prefixes that may not have that reason. The first two lie behind `edge0`."""
    named = [text(network.addresses_of(each)[0]) for each in DRAWING.routers(candidates)]
    row = {"status": "unfinished", "reason": reason, "last_hop": None, "vantage": None}
    rows = [row | {"prefix": network.prefix_text(n), "candidates": named} for n in range(4)]
    pq.write_table(pa.Table.from_pylist(rows), directory / "destinations.parquet")
    counters = Counters(np.zeros(0, TALLY), 1, changes=changes, began_s=0, ended_s=100)
    _, found = overload_only_delays(Evidence(None, None, directory, counters, (), (), network))
    return [n for n, row in enumerate(rows) if any(row["prefix"] in each for each in found)]


def test_unstable_needs_a_change_on_its_own_way(tmp_path):
    network = DRAWING.network()
    withdrawn = (Change(Kind.UNREACHABLE, int(network.prefixes["route"][0]), 10),)
    lossy = replace(network, shape=reshaped(network.shape, loss=0.01))
    assert breaches(tmp_path, network, "unstable") == [0, 1, 2, 3]
    assert breaches(tmp_path, network, "unstable", withdrawn) == [2, 3]
    assert breaches(tmp_path, lossy, "inconclusive", withdrawn) == [0, 1, 2, 3]


def test_loss_excuses_one_target_in_a_hundred(tmp_path):
    network = Drawing().sites("core agg# edge#", 2, 100).network()
    lossy = replace(network, shape=reshaped(network.shape, loss=0.01))
    assert breaches(tmp_path, network, "unstable") == [0, 1, 2, 3]
    assert breaches(tmp_path, lossy, "unstable") == [2, 3]


@pytest.mark.parametrize(
    ("candidates", "wrong"), [("agg0 edge0", [0, 2, 3]), ("agg0", [0, 1, 2, 3])]
)
def test_ambiguous_needs_a_loop_and_the_true_last_hop_as_a_candidate(tmp_path, candidates, wrong):
    assert breaches(tmp_path, DRAWING.network(), "ambiguous", candidates=candidates) == wrong
