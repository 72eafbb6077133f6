"""A target that answers from another address is no router."""

import pyarrow.parquet as pq
import pytest

from hopfleet.core.addresses import parse
from hopfleet.lab.emulator.drawing import Drawing
from hopfleet.lab.emulator.tables import Fate
from hopfleet.lab.simulator import simulate


@pytest.mark.parametrize("fate", [Fate.ANSWERS_AS_SIBLING, Fate.ANSWERS_AS_STRANGER])
def test_a_hosts_other_address_is_no_interface(tmp_path, fate):
    drawing = Drawing().sites("core agg# edge#", targets=4, fates=[fate, Fate.DARK])
    network = drawing.network()
    map_dir = simulate(network, network.job(), tmp_path).map_dir
    listed = pq.read_table(map_dir / "interfaces.parquet")["address"].to_pylist()
    assert {network.router_of(parse(text)) for text in listed} == set(range(len(drawing.names)))
