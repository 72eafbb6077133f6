"""Two routers lead to the same two loopbacks, as two addresses of one router would. Taken for one,
each gets the other's ways on, and the shorter way puts a silence where a router answers."""

from hopfleet.lab.emulator.drawing import Drawing
from hopfleet.lab.emulator.tables import Fragments, PortReply, Source
from tests.support.scripted import Round


def check_own_ways(tmp_path, **traits_of_b):
    drawing = Drawing(3, "gw# up#").link("up0|up2 a").link("up1 b")
    drawing.link("a l1 l2 l3 mute1 end").link("b s1 s2 mute2 end").sites("end edge", targets=3)
    drawing.sites("a|b x last#", targets=3).sites("a|b y last#", targets=3)
    drawing.set("mute#", silent=True).set("x y a", source=Source.LOOPBACK)
    drawing.set("a b", echoes=True, fragments=Fragments.RANDOM)
    drawing.set("b", **traits_of_b)
    network = drawing.network()
    result = Round(network, network.job(), tmp_path, drawing.names).check_promises()
    assert {result.path(0, prefix) for prefix in range(3)} == {"gw0 up0 a l1 l2 l3 * end edge"}
    assert result.score.paths.accuracy.share == 1


def test_routers_that_share_two_loopbacks_keep_their_own_ways(tmp_path):
    check_own_ways(tmp_path, port_reply=PortReply.PROBED)


def test_so_do_two_that_answer_alias_probes_alike(tmp_path):
    check_own_ways(tmp_path)
