"""Prefixes of one origin that differ in a detour or in a branch, on drawn networks."""

import pytest

from hopfleet.core.findings import Ending
from hopfleet.lab.emulator.drawing import Drawing
from hopfleet.lab.emulator.tables import Fate
from hopfleet.maps.answers import Share
from hopfleet.maps.queries.traffic import through_router
from hopfleet.maps.reader import Map
from hopfleet.planner import allowance
from hopfleet.planner.mapping.origin import Origin
from hopfleet.planner.paths.membership import Comparison, places
from tests.planner.test_origins import rows
from tests.planner.test_path_ends import play
from tests.support.maps import Sketch, path_of


def test_a_tree_keeps_its_branches_when_its_own_prefix_joins_another(tmp_path):
    sketch = Sketch(3, vantages=2)
    sketch.route(0, 0, [1, 2, 8, 9])
    sketch.route(0, 1, [1, 2, 3, 5, 6])
    sketch.probe(0, 1, [1, 2, 4, 7, 6], flow=1)
    sketch.link([2, 4, 7, 6])
    sketch.join(1, 1, [11, 2])
    sketch.add("members", 2, 1)
    sketch.add("members", 1, 0)
    assert path_of(sketch.build(tmp_path), 1, 2) == "11 2 3|4 5|7 6"


@pytest.mark.parametrize("seed", range(3))
@pytest.mark.parametrize("bypassed", ["r1 r2", "r4 r5", "r7 pe"])
def test_a_class_that_shows_at_one_place_of_a_corridor_is_told_apart(
    tmp_path, monkeypatch, seed, bypassed
):
    """The detour is as long as the usual way."""
    monkeypatch.setattr(places, "MOST_STEPS", 0)  # as in a large fleet
    monkeypatch.setattr(allowance, "BLOCK_PROBES", 0)  # and a large origin
    monkeypatch.setattr(allowance, "PLANNED_S", 0.5)
    usual = "core r1 r2 r3 r4 r5 r6 r7 pe border agg edge"
    odd = usual.replace(bypassed, "x y")
    drawing = Drawing(2, seed=seed).sites(f"{usual} wall0", targets=150)
    drawing.sites(f"{odd} wall1", targets=25).set("wall#", silent=True)
    result = play(drawing, tmp_path, seed, one_origin=True)
    assert {result.path(0, prefix) for prefix in range(150, 175)} == {f"gw0 up0 {odd}"}


def foreign_branches(out, seed, width):
    """Those of a fork that are listed for a prefix which lacks them."""
    mids = [f"m{n}" for n in range(width)]
    own = [mids] * 12 + [mids[:1], mids[1:]]
    drawing = Drawing(3, seed=seed)
    for n, some in enumerate([mids, mids[:1], mids[1:]]):
        drawing.sites(f"core {'|'.join(some)} pe border edge wall{n}", targets=own.count(some))
    result = play(drawing.set("wall#", silent=True), out, seed, one_origin=True)
    listed = ({*result.path(0, prefix).split()[3].split("|")} for prefix in range(len(own)))
    return [each - {*some} for each, some in zip(listed, own, strict=True) if each - {*some}]


@pytest.mark.parametrize("seed", range(2))
def test_a_prefix_lists_only_its_own_branches_of_a_wide_fork(tmp_path, seed):
    assert not foreign_branches(tmp_path, seed, 6)


def test_a_prefix_seldom_lists_more_than_its_own_of_twelve_branches(tmp_path):
    wrong = {n for n in range(10) if foreign_branches(tmp_path / str(n), n, 12)}
    assert len(wrong) <= 1 and not wrong & {0, 1}


@pytest.mark.parametrize("most", [allowance.BLOCK_PROBES, 0])
def test_a_prefix_with_one_side_of_a_balancer_has_no_way_round_it(tmp_path, monkeypatch, most):
    monkeypatch.setattr(allowance, "BLOCK_PROBES", most)  # 0 as in a large origin
    monkeypatch.setattr(allowance, "PLANNED_S", allowance.PLANNED_S * bool(most))
    drawing = Drawing().sites("core a|b join pe border agg edge wall0", targets=30)
    drawing.sites("core a join pe border agg edge wall1", targets=1).set("wall#", silent=True)
    result = play(drawing, tmp_path, one_origin=True)
    [address] = {
        k["address"] for k in result.rows("interfaces") if result.name(k["address"]) == "a"
    }
    drain = through_router(map_ := Map(tmp_path), address, exact=True)
    [odd] = map_.prefix_texts([30])
    assert odd not in [share.name for share in drain.way_round.seen.prefixes]
    assert drain.way_round.seen.pairs > 0
    assert Share(odd, 3) in drain.sole.prefixes + drain.way_round.inferred.prefixes
    assert drain.sole.pairs == 3 or not most


@pytest.mark.parametrize("targets", [1, 3])
def test_a_last_hop_that_only_one_branch_serves_gets_a_tree_of_its_own(tmp_path, targets):
    drawing = Drawing().sites("core a|b join pe border agg edge", targets=30, fates=[Fate.ANSWERS])
    drawing.sites("core a join pe border agg other", targets=targets, fates=[Fate.DARK])
    result = play(drawing, tmp_path, one_origin=True)
    assert result.path(0, 0) == "gw0 up0 core a|b join pe border agg edge"
    paths = {result.path(0, 30 + n) for n in range(targets)}
    assert paths == {"gw0 up0 core a join pe border agg other"}


def test_no_loop_leads_a_tail_while_fitter_prefixes_are_still_being_compared(tmp_path, monkeypatch):
    async def slowly(self, ends, strangers=Comparison.strangers):
        if any(end.ending is not Ending.LOOP for end in ends.values()):
            await self._tracer.prober.sleep(150)
        return await strangers(self, ends)

    monkeypatch.setattr(Comparison, "strangers", slowly)
    drawing = Drawing().sites("core pe border agg edge#", 3, 6, [Fate.DARK, Fate.LOOP])
    result = play(drawing, tmp_path, one_origin=True)
    leaders = [row["tree"] for row in rows(result, "trees")]
    assert result.run.network.prefixes["fate"][leaders].tolist() == [Fate.DARK] * 3


def test_a_late_stranger_waits_for_no_fitter_leader(tmp_path, monkeypatch):
    """Two classes share two last hops, and only the first has prefixes that are fit to lead."""
    send_away = Origin._send_away

    async def late(origin, *strangers):
        await origin._tracer.prober.sleep(150)  # until the census is done
        send_away(origin, *strangers)

    monkeypatch.setattr(Origin, "_send_away", lambda k, *args: k._work.start(late(k, *args)))
    monkeypatch.setattr(Origin, "_unfitness", lambda _, prefix: 2 * (prefix % 10 >= 8))
    drawing = Drawing(3)
    for last_hop in "east", "west":
        drawing.sites(f"core border a b agg {last_hop} wall#", targets=8)
        drawing.sites(f"core border x y agg {last_hop} wall#", targets=2)
    result = play(drawing.set("wall#", silent=True), tmp_path, one_origin=True)
    assert not result.run.manifest.partial
    assert result.path(0, 9) == "gw0 up0 core border x y agg east"
    assert result.path(0, 19) == "gw0 up0 core border x y agg west"
