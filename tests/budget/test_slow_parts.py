"""A slow vantage or router should hold up only what needs it."""

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc
import pytest

from hopfleet.lab.emulator.drawing import Drawing
from hopfleet.lab.emulator.tables import Fate
from hopfleet.lab.simulator import simulate
from tests.support.known import known_issue

CALM_S = 100  # that any of these small rounds takes without its slow part, at most


def hops_of(run):
    return pa.concat_tables(batch["hops"] for batch in run.batches if "hops" in batch)


@pytest.fixture(scope="module")
def policed(tmp_path_factory):
    """The round, and the results that were sent once the policer had been named."""
    drawing = Drawing(5).sites("core agg# edge#", 5, targets=12)
    network, named_at = drawing.set_vantage(0, policer=3).network(), []

    def watch(now, statuses):
        named_at.extend(now for why in statuses[0].troubles.values() if "get in" in why)

    folder = tmp_path_factory.mktemp("policed")
    run = simulate(network, network.job(), folder, progress=watch, progress_every_s=2)
    hops = hops_of(run)
    return run, hops.filter(pc.field("time") > pc.min(hops["time"]).as_py() + named_at[0])


def test_a_policed_vantage_is_spared_what_others_can_do(policed):
    run, later = policed
    assert not run.failures() and run.score.paths.accuracy.share == 1
    shared = later.filter(pc.field("step").isin(["member", "search"]))
    own, *others = np.bincount(shared["vantage"], minlength=5)
    assert 2 * own < np.mean(others)


@known_issue("a vantage with a policer")
def test_a_policed_vantage_holds_no_round_up(policed):
    assert policed[0].round_s < 2 * CALM_S


@pytest.fixture(scope="module")
def crawling(tmp_path_factory):
    """Three rounds, with the replies that their slow router gave to proofs."""
    rounds = []
    for seed in 4, 5, 6:
        drawing = Drawing(4, seed=seed, loss=0.01).sites("core slow agg# edge#", 6, targets=2)
        network = drawing.set("slow", rate=1, burst=6).network()
        run = simulate(network, network.job(), tmp_path_factory.mktemp("crawling"), seed=seed)
        heard = hops_of(run).filter(pc.field("step") == "prove")["responder"].drop_null()
        routers = [*map(network.router_of, heard.to_pylist())]
        rounds.append((run, routers.count(drawing.routers("slow")[0])))
    return rounds


def test_proofs_spare_a_router_of_one_reply_a_second(crawling):
    assert all(run.score.links.recall.share == 1 for run, _ in crawling)
    assert sum(replies for _, replies in crawling) < 340  # for 30 links


@known_issue("dirty networks are slow")
def test_a_router_of_one_reply_a_second_holds_no_round_up(crawling):
    assert max(run.round_s for run, _ in crawling) < 2 * CALM_S


@known_issue("a large origin's routers in one place")
def test_an_origins_last_hops_have_a_share_each(tmp_path):
    drawing = Drawing(3).sites("core agg edge#", 6, targets=150, fates=[Fate.ANSWERS])
    network = drawing.network()
    network.routes["asn"] = network.routes["asn"][0]
    run = simulate(network, network.job(), tmp_path, limit_s=40)
    hops, edges = hops_of(run).filter(pc.field("responder").is_valid()), drawing.routers("edge#")
    is_edge = [network.router_of(each) in edges for each in hops["responder"].to_pylist()]
    times = np.sort(hops["time"].to_numpy()[is_edge])
    most = (times.searchsorted(times + 5) - np.arange(len(times))).max() / 5
    assert most > 100  # a third of their shares
