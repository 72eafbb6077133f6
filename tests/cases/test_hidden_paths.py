"""Paths that some vantages, some flows or some hops do not show."""

from hopfleet.lab.audit import paths
from hopfleet.lab.emulator.drawing import Drawing
from hopfleet.lab.emulator.tables import Fate, Filter
from hopfleet.lab.emulator.truth import Flows
from hopfleet.maps.paths import routes
from hopfleet.maps.reader import Map
from tests.cases.shapes import shapes


@shapes(
    drops_probes=("up0", Filter.DROPS_PROBES),
    rejects_probes=("up0", Filter.DROPS_PROBES | Filter.REJECTS),
    drops_errors=("up1", Filter.DROPS_TIME_EXCEEDED),
    resets_hop_limit=("up2", Filter.RESETS_HOP_LIMIT),
    at_the_gateway=("gw1", Filter.DROPS_PROBES),
)
def test_one_vantage_sees_nothing_past_its_upstream(judge, shape):
    router, filters = shape

    def also(result):
        bad = int(router[-1])
        manifest = (result.run.map_dir / "manifest.json").read_text()
        assert [result.run.network.vantage_name(n) in manifest for n in range(3)] == [
            n == bad for n in range(3)
        ]
        for n in {0, 1, 2} - {bad}:
            assert result.path(vantage=n) == f"gw{n} up{n} core agg0 edge0"
            prefixes, truth = range(len(result.run.network.prefixes)), Flows(result.run.network)
            found = routes(Map(result.run.map_dir), [n] * len(prefixes), prefixes)
            for prefix, route in enumerate(found):
                verdict = paths.judge(truth, n, prefix, route.hops)
                assert not verdict.mistake
                assert verdict.branches_listed == verdict.branches

    judge(Drawing().sites("core agg# edge#", 15, targets=4).set(router, filters=filters), also)


@shapes(
    in_each_site=("core mid agg# s1# s2# s3# s4# s5# pop# edge#", "agg0 * * * * * pop0"),
    before_the_edge=("core s1 s2 s3 s4 s5 edge#", "core * * * * * edge0"),
)
def test_long_silence(judge, shape):
    chain, gap = shape

    def also(result):
        assert gap in result.links()

    judge(Drawing().sites(chain, 3).set("s#", silent=True), also)


@shapes(
    dropped=("core border# a#|b# join# edge#", Filter.LISTED_ONLY),
    rejected=("core border# mid# a#|b#|c# edge#", Filter.LISTED_ONLY | Filter.REJECTS),
)
def test_only_the_listed_address_is_routed(judge, shape):
    chain, filters = shape
    judge(Drawing().sites(chain, 10, targets=4).set("border#", filters=filters))


@shapes(refused=Fate.NO_ROUTE, dropped=Fate.DARK)
def test_targets_without_a_route(judge, shape):
    judge(Drawing().sites("core agg# edge#", 3).sites("core", 2, fates=[shape]))
