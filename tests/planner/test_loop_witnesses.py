"""What other vantages, and other prefixes, say about a loop's last hop."""

from dataclasses import replace
from types import SimpleNamespace

from hopfleet.core.findings import Ending
from hopfleet.lab.emulator import Routers
from hopfleet.lab.emulator.drawing import Drawing
from hopfleet.lab.emulator.tables import Fate, Filter, Source
from tests.planner.test_census import findings
from tests.support.census import Count


def test_an_end_that_the_review_took_back_does_not_speak_for_its_router():
    """A predecessor lost the last hop's replies, and saved the router before it. Were that a last
    hop, the loop could be read in two ways."""
    way = "core a b c d e f mid agg edge"
    drawing = Drawing(1).sites(way, 1, 4, [Fate.DARK, Fate.DARK, Fate.DARK, Fate.LOOP])
    drawing.set("core", filters=Filter.GUARDS).set("agg", source=Source.LOOPBACK)
    network = drawing.network()
    earlier = Count(replace(network, routers=drawing.set("edge", silent=True).network().routers))
    earlier.prober.rows["ends"] = [row for row in earlier.prober.rows["ends"] if row[0] == 0]
    assert earlier.ends[0].hop == 11
    count = Count(network, saved=findings(earlier))
    assert {(end.ending, end.hop) for end in count.ends.values()} == {
        (Ending.DARK, 12),
        (Ending.LOOP, 12),
    }


def test_a_loop_on_most_vantages_way_is_no_last_hop():
    """Only the last of twelve has another provider, and reaches the targets."""
    drawing = Drawing(12, "gw# up# in#").sites("border edge", 1, 6, [Fate.ANSWERS])
    for n in range(12):
        drawing.link(f"in{n} {'u qe' if n == 11 else 't pe'} border")
    network = drawing.link("core pe").sites("core other", 1, 20).network()
    looping = replace(network, prefixes=network.prefixes.copy())
    looping.prefixes["router"][:6], looping.prefixes["fate"][:6] = drawing.routers("pe"), Fate.LOOP

    def part_ways(count):
        sound, broken = count.prober.routers, Routers(looping, 0)
        count.prober.routers = SimpleNamespace(
            probe=lambda vantage, *rest: (sound if vantage == 11 else broken).probe(vantage, *rest)
        )

    count = Count(network, prepare=part_ways)
    assert {count.ends[prefix].ending for prefix in range(6)} == {Ending.REACHED}
