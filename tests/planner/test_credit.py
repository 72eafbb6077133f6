"""Each block's work is finite, and what is still in doubt when it is spent is published as such."""

from collections import Counter
from itertools import count

import pyarrow.compute as pc
import pytest

from hopfleet.aliases.speedtrap import Speedtrap
from hopfleet.lab.emulator.drawing import Drawing
from hopfleet.lab.emulator.tables import Fate, Fragments, Hashed
from hopfleet.lab.simulator import Conditions, Incident, Mishap
from hopfleet.planner import constants
from hopfleet.planner.last_hops.asker import NOBODY
from hopfleet.planner.last_hops.view import View
from hopfleet.planner.mapping.repairs import Repairs
from hopfleet.planner.notebook import gather
from hopfleet.planner.survey import Survey
from hopfleet.shard import credit
from tests.planner.test_rerouting import play, restarts
from tests.support.lab import tiny
from tests.support.scripted import Round


@pytest.fixture
def cut(monkeypatch):
    def cut(tree, reserve=credit.RESERVE):
        monkeypatch.setattr(credit, "TREE_PROBES", tree)
        monkeypatch.setattr(credit, "TREE_PROBES_PER_VANTAGE", 0)
        monkeypatch.setattr(credit, "MEMBER_PROBES", 0)
        monkeypatch.setattr(credit, "RESERVE", reserve)

    return cut


@pytest.fixture
def alarm(monkeypatch):
    """These prefixes get a false alarm so long after their block is done."""

    def alarm(delays_s):
        release = Repairs.release

        def then_alarm(repairs, block):
            def ring(prefix):
                repairs.trace_again([prefix], repairs._ledger.last_id)

            release(repairs, block)
            for prefix in delays_s.keys() & block:
                repairs._prober.tasks.after(repairs._prober.sleep(delays_s[prefix]), ring, prefix)

        monkeypatch.setattr(Repairs, "release", then_alarm)

    return alarm


@pytest.mark.parametrize(("tree", "reserve"), [(0, 0), (30, 8), (150, 25), (600, 60)])
def test_every_loop_leaves_wherever_the_credit_ends(tmp_path, cut, tree, reserve):
    cut(tree, reserve)
    network = tiny(looping=0.1, per_packet=0.03, loss=0.01)
    result = Round(network, network.job(), tmp_path).check_promises()
    assert result.run.manifest.partial


def test_a_block_without_credit_still_gets_its_ends(tmp_path, cut):
    cut(20)
    result = play(Drawing().sites("core a b c edge#", 2), tmp_path)
    assert result.score.targets.last_hops.share == 1
    paths = [result.path(vantage) for vantage in range(3)]  # the credit lasts for about one
    assert result.run.manifest.partial and any("?" in path for path in paths)


def test_a_takeover_refills_nothing(tmp_path, cut):
    def spent(name, *incidents):
        drawing = Drawing().sites("core a b c d e f g edge", 1, 1, [Fate.DARK])
        result = play(drawing, tmp_path / name, conditions=Conditions(incidents=incidents))
        steps = Counter(row["step"] for row in result.rows("hops") if row["prefix"])
        return steps.total() - sum(steps[k] for k in ("census", "recheck", "meaning", "check"))

    cut(100)
    crashes = (Incident(at_s, Mishap.CRASH, "shard") for at_s in (25, 37, 49))
    assert 100 <= spent("killed", *crashes) <= spent("calm") + 50


def test_one_end_is_not_sought_for_ever(tmp_path, monkeypatch):
    ask_again = View.ask_again

    async def for_ever(view, trace, **options):
        while trace.flow.prefix == 1:
            await view.asker.ask_of(trace, [(trace.top + 1, NOBODY)], "again", 3.0)
        return await ask_again(view, trace, **options)

    monkeypatch.setattr(View, "ask_again", for_ever)
    crash = Conditions(incidents=(Incident(0.7 * credit.WAITS_S, Mishap.CRASH, "shard"),))
    result = play(Drawing(2).sites("core edge#", 2, 1, [Fate.DARK]), tmp_path, conditions=crash)
    assert result.run.manifest.missing.targets == {"abandoned": 1}
    assert result.run.round_s < 1.3 * credit.WAITS_S


def test_alias_probes_that_outlast_the_plans_are_not_cancelled(tmp_path, monkeypatch):
    classify = Speedtrap.classify

    async def late(speedtrap, address):
        await speedtrap._prober.sleep(150)
        return await classify(speedtrap, address)

    monkeypatch.setattr(Speedtrap, "classify", late)
    drawing = Drawing(4).sites("core edge", 1, 1, [Fate.ANSWERS])
    drawing.set("core", echoes=True, fragments=Fragments.SHARED_COUNTER)
    aliases = play(drawing, tmp_path).score.aliases
    assert aliases.recall_with_signal.share == 1 and aliases.precision.whole


def differ(monkeypatch):
    """Each second look at a silent end draws another router."""

    async def find_change(view, prefix, repeat):
        trace = view.asker.new_trace(prefix)
        asks = [(repeat.answer.hop_limit - 1, NOBODY)]
        return (await view.asker.ask_of(trace, asks, "repeat", 1.0))[0]

    monkeypatch.setattr(View, "find_change", find_change)


def test_an_alarm_that_outlasts_the_repairs_is_published(tmp_path, monkeypatch):
    differ(monkeypatch)
    result = play(Drawing(2).sites("core mid edge", 1, 1, [Fate.DARK]), tmp_path)
    assert restarts(result) == constants.REPAIRS - 1
    assert result.run.manifest.missing.targets == {"unstable": 1}


def test_a_per_packet_balancer_raises_none(tmp_path, monkeypatch):
    """Not even one that the census has yet to notice."""
    differ(monkeypatch)
    monkeypatch.setattr(View, "is_random", False)
    drawing = Drawing(2).link("core a edge").link("core b edge").sites("edge", 1, 1, [Fate.DARK])
    result = play(drawing.set("core", hashed=Hashed.PACKET), tmp_path)
    assert (restarts(result), result.score.targets.last_hops.share) == (0, 1)


def test_a_repair_walks_no_known_way_again(tmp_path, alarm):
    alarm({0: 0})
    access = "gw# a# b# c# d# e# core"
    result = play(Drawing(20, access).sites("core mid# edge#", 8, 1, [Fate.DARK]), tmp_path)
    found = gather(result.run.batches)
    [since] = found["retraced"]["id"].to_pylist()
    again = (pc.field("id") > since) & (pc.field("step") == "span") & (pc.field("prefix") == 0)
    assert 0 < len(found["hops"].filter(again)) <= 3 * 20
    assert result.score.paths.accuracy.share == 1


def test_repairs_in_one_block_run_side_by_side(tmp_path, alarm):
    """The last prefixes are compared with a tree, and lead none."""
    alarm({29: 0, 28: 15})
    result = play(Drawing().sites("core mid edge", 1, 30, [Fate.DARK]), tmp_path)
    tables = [name for k in result.run.batches for name in ("outdated", "retraced") if name in k]
    assert tables == ["outdated"] * 4 + ["retraced"] * 2  # each alarm, and each start
    assert result.score.paths.accuracy.share == 1


def test_a_repair_that_takeovers_keep_cutting_short_is_given_up(tmp_path, monkeypatch, alarm):
    async def endless(repairs, *_, **__):
        await repairs._prober.sleep(100)

    alarm({0: 0})
    monkeypatch.setattr(Repairs, "_run", endless)
    crashes = tuple(Incident(at_s, Mishap.CRASH, "shard") for at_s in range(90, 1800, 90))
    drawing = Drawing(2).sites("core edge", 1, 1, [Fate.DARK])
    result = play(drawing, tmp_path, conditions=Conditions(incidents=crashes))
    assert result.run.manifest.missing.targets == {"unstable": 1} and result.run.failovers <= 5


def test_the_simulator_notices_a_loop_that_spends_nothing(tmp_path, monkeypatch):
    async def idle(survey):
        for _ in count():
            await survey._prober.sleep(1)

    monkeypatch.setattr(Survey, "_conclude", idle)
    with pytest.raises(AssertionError, match="neither spends credit nor leaves"):
        play(Drawing(1).sites("core edge", 1, 1), tmp_path)
