"""A new keeper knows no address's place, so the landmarks ask again."""

from collections import Counter

import pyarrow.parquet as pq

from hopfleet.aliases.positions import LANDMARKS
from hopfleet.core.addresses import parse
from hopfleet.lab.emulator.drawing import Drawing
from hopfleet.lab.simulator import Conditions, Incident, Mishap, simulate


def test_listed_routers_are_placed_again_and_mute_ones_are_not_asked_again(tmp_path):
    drawing = Drawing(8).sites("core mute edge", 1, 4)
    network = drawing.set("core", inventory=True, echoes=True).set("mute", echoes=False).network()

    def echoes(out, *incidents):
        conditions = Conditions(incidents=incidents)
        run = simulate(network, network.job(), tmp_path / out, conditions=conditions)
        rows = pq.read_table(run.map_dir / "hops.parquet").to_pylist()
        asked = Counter(parse(row["target"]) for row in rows if row["method"] == "icmp")
        routers = (*drawing.routers("core"), *drawing.routers("mute"))
        return [sum(asked[a] for a in network.addresses_of(each)) for each in routers]

    listed, mute = echoes("calm")
    crashed = echoes("crash", Incident(30, Mishap.CRASH, "keeper"))
    assert listed and mute == LANDMARKS
    assert crashed == [2 * listed, mute]
