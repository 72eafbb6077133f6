"""The last map says where prefixes end and which are alike. It may be wrong about all of them."""

import numpy as np
import pytest

from hopfleet.core.arrays import NONE
from hopfleet.lab.emulator.drawing import Drawing
from hopfleet.lab.emulator.tables import Fate
from hopfleet.maps.reader import Map
from hopfleet.planner.last_hops import Census
from hopfleet.planner.paths.steps.spanning import Spanning
from tests.planner.test_passing_ends import as_one_origin
from tests.support.scripted import Round

WAYS = "core p1 p2 border agg edge", "core q1 q2 border agg edge", "core r1 r2 border agg edge"


def play(network, out, last=None, asn=True, names=None, **options):
    previous = last and last.run.map_dir
    return Round(network, network.job(asn=asn), out, names, previous_map=previous, **options)


def classes(out, ways, last=None):
    """One origin, with a prefix for each of the `ways`."""
    drawing = Drawing()
    for n, way in enumerate(ways):
        drawing.sites(f"{WAYS[way]} wall{n}", targets=1, fates=[Fate.DARK])
    network = as_one_origin(drawing.set("wall#", silent=True))
    result = play(network, out, last, names=drawing.names).check_promises()
    paths = [result.path(0, prefix) for prefix in range(len(ways))]
    assert paths == [f"gw0 up0 {WAYS[way]}" for way in ways]
    return result


def trees_in_use(result):
    prefixes = Map(result.run.map_dir).index.prefixes
    bases = prefixes.base[prefixes.tree]
    return len(np.unique(np.where(bases == NONE, prefixes.tree, bases)))


@pytest.fixture(scope="module")
def three_classes(tmp_path_factory):
    return classes(tmp_path_factory.mktemp("cold"), [0] * 6 + [1] * 3 + [2] * 3)


def test_all_classes_begin_before_any_is_spanned(tmp_path, monkeypatch, three_classes):
    span, events = Spanning.span, []

    async def noted(*args):
        events.append("begun")
        await span(*args)
        events.append("spanned")

    monkeypatch.setattr(Spanning, "span", noted)
    assert trees_in_use(classes(tmp_path, [0] * 6 + [1] * 3 + [2] * 3, three_classes)) == 3
    assert events == ["begun"] * 3 + ["spanned"] * 3


@pytest.mark.parametrize("ways", [[0, 1, 2] * 4, [2] * 6 + [0] * 3 + [1] * 3, [1] + [0] * 11])
def test_prefixes_change_their_class(tmp_path, three_classes, ways):
    classes(tmp_path, ways, three_classes)


def test_classes_that_have_become_alike_merge(tmp_path, three_classes):
    assert trees_in_use(classes(tmp_path, [0] * 12, three_classes)) == 1


@pytest.fixture(scope="module")
def all_dark(tmp_path_factory):
    network = Drawing().sites("core a b agg edge", 1, 150, [Fate.DARK]).network()
    return play(network, tmp_path_factory.mktemp("cold"))


@pytest.mark.parametrize(
    ("way", "fate"),
    [
        ("core a b agg edge", Fate.LATE_UNREACHABLE),
        ("core a b agg edge", Fate.LOOP),
        ("core a b agg edge c d e", Fate.DARK),
        ("core a b", Fate.UNREACHABLE),
    ],
)
def test_every_prefix_ends_otherwise(tmp_path, all_dark, way, fate):
    warm = play(Drawing().sites(way, 1, 150, [fate]).network(), tmp_path, all_dark)
    assert warm.check_promises().score.targets.last_hops.share == 1


def test_targets_without_an_origin_are_grouped_at_once_but_leave_a_wrong_group(
    tmp_path, monkeypatch
):
    def sites(ways):
        drawing = Drawing()
        for way in ways:
            drawing.sites(way, targets=2)
        return drawing.network()

    cold = play(sites(["core in agg edge"] * 30), tmp_path / "cold", asn=False)
    run, ended = Census.run, []
    monkeypatch.setattr(Census, "run", lambda self, *a: ended.append(self.ended) or run(self, *a))
    warm = play(sites(["core in# agg# edge#"] * 30), tmp_path / "warm", cold, asn=False)
    assert ended[0] == 0
    assert warm.check_promises().score.paths.accuracy.share == 1
