"""Last hops that lower the hop limit before they seek a neighbour, behind a per-packet balancer."""

from hopfleet.lab.emulator.drawing import Drawing
from hopfleet.lab.emulator.tables import Fate, Hashed, Quirk
from tests.support.scripted import Round


def test_each_lies_at_the_distance_of_some_branch(tmp_path):
    drawing = Drawing().sites("core lb m join edge#", 12, 1, [Fate.LATE_UNREACHABLE])
    drawing.link("lb x y z join").set("lb", hashed=Hashed.PACKET)
    network = drawing.set("edge#", quirks=Quirk.LOWERS_FIRST, echoes=True).network()
    result = Round(network, network.job(), tmp_path)
    assert {row["hop"] for row in result.rows("destinations")} <= {7, 9}
