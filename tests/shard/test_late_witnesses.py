"""Agents that were away while the last hops were put to witnesses, and are back before the end."""

from dataclasses import replace

import pytest

from hopfleet.lab.emulator.drawing import Drawing
from hopfleet.lab.emulator.tables import Fate, Filter
from hopfleet.lab.simulator import Conditions, Incident, Mishap
from hopfleet.shard.shard import Shard
from tests.support.scripted import Round


def late_round(out, late_s, *incidents, fate=Fate.ANSWERS, filters=Filter.DROPS_PROBES, **options):
    """Only the two late vantages get past `pe0` and `pe1`."""
    drawing = Drawing(4, "gw# up# in#")
    for n in range(2):
        drawing.link(f"in0|in1 t{n} pe{n} border{n}").link(f"in2|in3 u{n} qe{n} border{n}")
    drawing.sites("border# edge#", 2, 4, [fate]).set("pe#", filters=filters)
    drawing.sites("in0|in1|in2|in3 core a#|b# last#", 3, 4)
    absences = (Incident(0, Mishap.CRASH, "agent", n, late_s) for n in (2, 3))
    network, conditions = drawing.network(), Conditions(incidents=(*absences, *incidents))
    return Round(network, network.job(), out, drawing.names, conditions=conditions, **options)


def last_hops(result):
    return {last_hop for _, last_hop, _ in result.ends() if not last_hop.startswith("last")}


@pytest.mark.parametrize("late_s", [30, 40, 50])
@pytest.mark.parametrize("fate", [Fate.ANSWERS, Fate.DARK])
def test_a_router_that_stops_the_early_vantages_is_no_last_hop(tmp_path, fate, late_s):
    assert last_hops(late_round(tmp_path, late_s, fate=fate)) == {"edge0", "edge1"}


@pytest.mark.parametrize("crash_s", [35, 45])
def test_a_successor_asks_those_whom_its_predecessor_missed(tmp_path, crash_s):
    result = late_round(tmp_path, 50, Incident(crash_s, Mishap.CRASH, "shard"))
    assert last_hops(result) == {"edge0", "edge1"}


@pytest.mark.parametrize("reload_s", [35, 45, 50])
def test_vantages_that_a_reload_adds_are_asked_too(tmp_path, reload_s):
    def reloaded(job, round, index, epoch, now, saved, previous):
        job = job if saved else replace(job, vantages=job.vantages[:2])
        return Shard(job, round, index, epoch, now, saved, previous)

    restart = Incident(reload_s, Mishap.CRASH, "shard")
    result = late_round(tmp_path, reload_s + 1, restart, make_shard=reloaded)
    assert last_hops(result) == {"edge0", "edge1"}


def test_late_witnesses_who_agree_repeat_nothing(tmp_path):
    result = late_round(tmp_path, 40, filters=0)
    assert last_hops(result) == {"edge0", "edge1"}
    assert not any(batch.get("outdated") for batch in result.run.batches)


def test_only_the_prefixes_that_were_stopped_are_traced_again(tmp_path):
    batches = late_round(tmp_path, 50).run.batches
    tables = [batch["outdated"] for batch in batches if "outdated" in batch]
    assert {prefix for table in tables for prefix in table["prefix"].to_pylist()} == set(range(8))
