"""A reload that blocks targets in mid-round costs those targets alone."""

from collections import Counter
from dataclasses import replace
from itertools import compress

import msgspec
import pytest

from hopfleet.builder.build import build
from hopfleet.coordinator.inputs.loading import revised
from hopfleet.core.errors import HopfleetError
from hopfleet.core.job import Prefix
from hopfleet.core.probes import Method
from hopfleet.lab.emulator.drawing import Drawing
from hopfleet.lab.emulator.tables import Fate
from hopfleet.lab.simulator import Conditions, simulate
from hopfleet.lab.simulator.faults import Incident, Mishap
from hopfleet.maps.paths import routes
from hopfleet.maps.reader import Map
from hopfleet.planner.notebook import Notebook, gather
from hopfleet.planner.probing import Flow
from hopfleet.shard.barring import needs_new_plan, without_barred
from hopfleet.shard.dispatcher import Dispatcher
from hopfleet.shard.lease_issuer import LeaseIssuer
from hopfleet.shard.shard import Shard
from tests.support.scripted import Round

DRAWING = Drawing(vantages=6).sites("core a# b# c# d# edge#", count=2, targets=12)


def blocking(job, *prefixes):
    return revised(job, replace(job, blocklist=prefixes))


def whole(job, prefix):
    return Prefix(bytes(job.targets.network[prefix]), int(job.targets.length[prefix]))


@pytest.mark.parametrize("share", [0.15, 0.3, 0.45, 0.6, 0.9])
def test_the_neighbours_of_a_blocked_leader_keep_their_paths(tmp_path, share):
    network = DRAWING.network()
    job = network.job()
    plain = Round(network, job, tmp_path / "plain", DRAWING.names)
    ((leader, _),) = Counter(gather(plain.run.batches)["hops"]["prefix"].to_pylist()).most_common(1)
    later = blocking(job, whole(job, leader))
    assert needs_new_plan(job, later)

    def make_shard(_, round, index, epoch, now, saved, previous):
        now_job = job if epoch == 1 else later
        return Shard(now_job, round, index, epoch, now, without_barred(saved, now_job), previous)

    stop = Conditions(incidents=(Incident(share * plain.run.round_s, Mishap.CRASH, "shard"),))
    result = Round(
        network, job, tmp_path / "map", DRAWING.names, make_shard=make_shard, conditions=stop
    )
    assert result.run.finished and not result.run.manifest.partial
    assert result.run.manifest.missing.targets in ({}, {"blocked": 1})
    pairs = [(v, p) for v in range(6) for p in range(len(job.targets)) if p != leader]
    assert [result.path(*pair) for pair in pairs] == [plain.path(*pair) for pair in pairs]


def test_no_flow_varies_into_a_newly_blocked_address():
    job = DRAWING.network().job()
    later = blocking(job, Prefix(bytes(job.targets.address[3])[:14] + b"\x80\0", 113))
    assert job.targets.free_bits[3] == 16 and needs_new_plan(job, later)
    assert (later.targets.free_bits != job.targets.free_bits).nonzero()[0].tolist() == [3]
    assert later.targets.free_bits[3] == 0
    assert not needs_new_plan(job, blocking(job, Prefix(b"\x2f" + bytes(15), 16)))


def test_a_live_trace_that_is_blocked_on_its_way_says_so(tmp_path):
    network, shards, traces = DRAWING.network(), [], []
    job = network.job()

    def make_shard(*arguments):
        shards.append(Shard(*arguments))
        return shards[-1]

    def look(*_):
        if not traces:
            traces.append(shards[0].trace("v000", network.target(0)))
            shards[0].revise(blocking(job, whole(job, 0)))

    simulate(
        network, job, tmp_path, make_shard=make_shard, progress=look, progress_every_s=1, limit_s=3
    )
    assert isinstance(traces[0].value, HopfleetError)
    assert str(traces[0].value).endswith("is on the blocklist")


def late_paths(out, last_hops):
    """Vantage 5 joins once one origin's trees are finished, and the first one's leader is blocked.
    Returns the manifest, the pairs without a whole path, and the trees' leaders."""
    network = Drawing(vantages=6).sites("core a b edge#", count=last_hops, targets=8).network()
    job, away = network.job(), Conditions(incidents=(Incident(0, Mishap.CRASH, "agent", 5, 1e6),))
    job.targets.asn[:] = job.targets.asn[0]
    before = simulate(network, job, out / "before", conditions=away).batches
    trees = gather(before)["trees"].to_pylist()
    leader = min(row["tree"] for row in trees if row["base"] is None)
    later = blocking(job, whole(job, leader))

    def make_shard(_, round, index, epoch, now, saved, previous):
        return Shard(later, round, index, epoch + 1, now, without_barred(before, later), previous)

    after = simulate(network, later, out / "after", make_shard=make_shard).batches
    manifest = build(later, before + after, out / "map", 1, 0, 1, False)
    pairs = [(v, p) for v in range(6) for p in range(len(job.targets)) if p != leader]
    paths = routes(Map(out / "map"), *map(list, zip(*pairs, strict=True)))
    unknown = [any(hop.evidence == "unknown" for hop in path.hops) for path in paths]
    return manifest, list(compress(pairs, unknown)), {row["tree"] for row in trees}


@pytest.mark.parametrize("last_hops", [1, 3])
def test_a_late_vantage_gets_the_paths_of_a_blocked_leaders_members(tmp_path, last_hops):
    manifest, lost, leaders = late_paths(tmp_path, last_hops)
    assert set(lost) <= {(5, leader) for leader in leaders}
    assert manifest.partial or not lost


@pytest.mark.parametrize("last_hops", [2, 3, 8])
def test_a_late_vantage_gets_every_path_of_a_blocked_leaders_class(tmp_path, last_hops):
    assert late_paths(tmp_path, last_hops)[1] == []


def test_a_target_that_is_unblocked_in_mid_round_is_traced(tmp_path):
    network = DRAWING.network()
    job = network.job()
    earlier = blocking(job, whole(job, 3))
    first = simulate(network, earlier, tmp_path / "before")
    later = blocking(earlier)
    assert first.manifest.missing.targets == {"blocked": 1} and needs_new_plan(earlier, later)

    def make_shard(_, round, index, epoch, now, saved, previous):
        saved = without_barred(first.batches, later)
        return Shard(later, round, index, epoch + 1, now, saved, previous)

    after = simulate(network, later, tmp_path / "after", make_shard=make_shard).batches
    manifest = build(later, first.batches + after, tmp_path / "map", 1, 0, 1, False)
    assert (manifest.traced, manifest.partial) == (len(job.targets), False)
    for path in routes(Map(tmp_path / "map"), list(range(6)), [3] * 6):
        assert all(hop.evidence != "unknown" for hop in path.hops)


@pytest.mark.parametrize("at_s", range(20, 55, 5))
def test_a_block_during_the_census_costs_no_other_target_its_paths(tmp_path, at_s):
    drawing = Drawing(vantages=3).sites("core agg# edge#", 6, targets=20, fates=[Fate.DARK])
    network = drawing.network()
    job = network.job()
    later = blocking(job, *(whole(job, prefix) for prefix in range(0, 120, 2)))

    def make_shard(_, round, index, epoch, now, saved, previous):
        now_job = job if epoch == 1 else later
        return Shard(now_job, round, index, epoch, now, without_barred(saved, now_job), previous)

    stop = Conditions(incidents=(Incident(at_s, Mishap.CRASH, "shard"),))
    result = Round(network, job, tmp_path, drawing.names, make_shard=make_shard, conditions=stop)
    assert not result.run.manifest.missing.vantages
    assert not [prefix for prefix in range(1, 120, 2) if "?" in result.path(0, prefix)]


def test_packet_too_big_that_waits_for_its_slot_is_withheld_by_a_reload():
    job = DRAWING.network().job()
    lease_issuer = LeaseIssuer(job, 1, 1, 0.0)
    prober = Dispatcher(job, 0, lease_issuer, Notebook(), 0.0)
    lease_issuer.is_alive, lease_issuer.notice_s, leased = lambda _: True, lambda _: 0.0, []
    lease_issuer.lease = lambda _, probe: leased.append(probe.method)
    for method in Method.TOO_BIG, Method.BIG_ECHO, Method.UDP:
        prober.probe(Flow(0, method, bytes(job.targets.address[0]), 0), 64, (), ("alias",))
    claims = prober._claims(0.0)
    prober.booker.accept = lambda *_: [(claim[0], 1.0) for claim in claims]
    prober.revise(
        replace(job, settings=msgspec.structs.replace(job.settings, packet_too_big=False))
    )
    prober.lease(None, 0.0, 10.0)
    assert len(claims) == 3 and leased == [Method.UDP]
