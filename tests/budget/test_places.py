"""A tight router whose place the inventory gives is never overrun, and slows no other probes."""

from dataclasses import replace
from statistics import median

import pyarrow.parquet as pq
import pytest
from msgspec import structs

from hopfleet.core.job import Prefix
from hopfleet.lab.emulator.drawing import Drawing
from hopfleet.lab.emulator.tables import Fate, Filter
from hopfleet.lab.simulator import simulate
from tests.budget.test_overruns import overrun

OTHER_SITES = 3
ALL_FATES = [Fate.DARK, Fate.ANSWERS, Fate.LOOP, Fate.LATE_UNREACHABLE, Fate.NO_ROUTE]


def beside_others(chain, count, targets=2, fates=(Fate.DARK, Fate.ANSWERS), rate=4, burst=1):
    drawing = Drawing(4).sites("core a# b# edge#", OTHER_SITES, targets=10)
    drawing.sites(chain, count, targets, fates)
    return drawing.set("tight", inventory=True, rate=rate, burst=burst)


def play(tmp_path, drawing, after, reseed=0):
    network = drawing.network()
    job = network.job()
    behind = job.targets.network[job.targets.asn >= job.targets.asn.min() + OTHER_SITES]
    toward = tuple(Prefix(bytes(each), 48) for each in behind)
    before = tuple(a for router in drawing.routers(after) for a in network.addresses_of(router))
    inventory = (structs.replace(job.inventory[0], toward=toward, after=before),)
    settings = structs.replace(job.settings, seed=job.settings.seed + reseed)
    return simulate(network, replace(job, inventory=inventory, settings=settings), tmp_path)


SHAPES = {
    "no_route": beside_others("core x tight", 6, fates=[Fate.NO_ROUTE], rate=1),
    "mid_path": beside_others("core x tight y#", 8),
    "last_hop": beside_others("core x tight", 2, 5, ALL_FATES),
    "one_branch": beside_others("core x tight|fast y#", 4),
    "uneven_ways": beside_others("core x tight y#", 4).link("core detour x"),
    "never_heard": beside_others("core x tight y#", 10, 10, rate=10, burst=5).set(
        "x", filters=Filter.DROPS_TIME_EXCEEDED
    ),
}


@pytest.mark.parametrize("after", ["x", ""])
@pytest.mark.parametrize("shape", SHAPES)
def test_it_is_not_overrun_even_by_the_first_probes(tmp_path, shape, after):
    run = play(tmp_path, SHAPES[shape], after)
    assert run.finished and not overrun(SHAPES[shape], run)


@pytest.mark.parametrize("reseed", [2, 4])
def test_nor_by_probes_to_the_routers_behind_it(tmp_path, reseed):
    run = play(tmp_path, SHAPES["one_branch"], "x", reseed)
    assert run.finished and not overrun(SHAPES["one_branch"], run)


def test_probes_toward_other_prefixes_do_not_wait_for_it(tmp_path):
    def others_half_done_s(rate):
        run = play(tmp_path / str(rate), beside_others("core x tight y#", 2, rate=rate), "x")
        hops = pq.read_table(run.map_dir / "hops.parquet").to_pylist()
        times = [row["time"] for row in hops if row["target"].startswith("3fff:1:")]
        return median(times) - min(times)

    assert others_half_done_s(rate=1) < 2 * others_half_done_s(rate=100)
