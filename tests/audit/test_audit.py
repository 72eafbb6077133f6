"""A map made from the truth scores full marks, and each kind of damage to it is found."""

import json
import shutil
from dataclasses import replace
from itertools import count
from types import SimpleNamespace
from unittest.mock import Mock

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
import pytest

from hopfleet.core.addresses import text
from hopfleet.core.errors import InputError
from hopfleet.core.findings import Ending
from hopfleet.core.probes import Method
from hopfleet.lab.audit import audit
from hopfleet.lab.audit.endings import Endings
from hopfleet.lab.audit.history import History
from hopfleet.lab.audit.paths import audit_paths, judge
from hopfleet.lab.audit.score import Examples, Ratio
from hopfleet.lab.emulator import Change, Kind, Routers, Transient, evolve
from hopfleet.lab.emulator.drawing import Drawing
from hopfleet.lab.emulator.routers import TOKEN
from hopfleet.lab.emulator.tables import Fate, Quirk, Source
from hopfleet.lab.emulator.truth import Flows
from hopfleet.maps.answers import Hop
from tests.support.lab import tiny
from tests.support.maps import Sketch

# So plain that 16 traces for each pair see every link and meet every silent branch, and addresses
# do not depend on the vantage.
NETWORK = tiny(
    meshing=0,
    parallel_links=0,
    core_parallel_links=0,
    widest_diamond=2,
    looping=0,
    from_egress_to_source=0,
)


def addresses(network, vantage, prefix, flow=1):
    hops = network.path(vantage, network.target(prefix, flow), flow, flow)
    path = [hop.address and text(hop.address) for hop in hops]
    while path and path[-1] is None:
        path.pop()
    return path


def trace_everything(network, directory, flows=1):
    sketch = Sketch()
    sketch.job, endings = network.job(), Endings(Flows(network), Method.UDP)
    for prefix in range(len(network.prefixes)):
        for vantage in range(len(network.vantages)):
            for flow in range(flows, 0, -1):
                path = addresses(network, vantage, prefix, flow)
                target = text(network.target(prefix, flow))
                sketch.probe(vantage, prefix, path, target=target, flow=flow)
                sketch.link(path)
            sketch.approach(vantage, path)
            sketch.onward(prefix, path)
            first = next(hop for hop, address in enumerate(path) if address)
            sketch.add("crossings", prefix, vantage, first + 1, path[first])
        sketch.add("trees", prefix, None)
        sketch.add("members", prefix, prefix)
        ending = Ending[endings.ending(vantage, prefix).upper()]
        sketch.add("ends", prefix, ending, 0, vantage, len(path), path[-1])
    sketch.build(directory)
    return directory


@pytest.fixture(scope="module")
def perfect(tmp_path_factory):
    return trace_everything(NETWORK, tmp_path_factory.mktemp("perfect"), flows=16)


@pytest.fixture
def map_dir(perfect, tmp_path):
    return shutil.copytree(perfect, tmp_path / "map")


def score(map_dir, routers=None, network=NETWORK, **options):
    return audit(network, map_dir, (routers or Routers(network)).counters(), pairs=200, **options)


def edit(map_dir, name, change):
    table = pq.read_table(map_dir / f"{name}.parquet")
    rows = change(table.to_pylist())
    pq.write_table(pa.Table.from_pylist(rows, table.schema), map_dir / f"{name}.parquet")


def whole_path(network=NETWORK):
    paths = (addresses(network, 0, prefix) for prefix in range(len(network.prefixes)))
    return next(path for path in paths if len(path) > 5 and all(path[:5]))


def test_a_perfect_map_passes_every_gate(perfect):
    result = score(perfect)
    assert result.failures() == []
    assert result.links.recall.share == result.paths.accuracy.share == 1
    assert result.targets.last_hops.part == len(NETWORK.prefixes)
    assert result.aliases.precision.share == 1
    assert "all passed" in result.render()


def test_a_stale_map_scores_badly_on_the_pairs_that_changed(perfect):
    later = evolve(replace(NETWORK, shape=NETWORK.shape.changed(["changed_routes=0.2"])))
    paths = score(perfect, network=later, before=NETWORK).paths
    assert paths.changed.share < 0.5 < paths.accuracy.share
    assert paths.accuracy.whole - paths.accuracy.part == paths.changed.whole - paths.changed.part
    fresh = score(perfect, before=later)
    assert fresh.paths.changed == Ratio.of(paths.changed.whole, paths.changed.whole)
    assert "changed pairs" in fresh.render()


@pytest.mark.parametrize(
    ("chain", "at_s", "mistake"),
    [
        ("a b", 70, None),
        ("p q", 70, None),
        ("a b", 50, "held too briefly"),
        ("a q", 70, "mixes states"),
    ],
)
def test_under_churn_a_path_must_have_held_as_a_whole_for_a_minute(chain, at_s, mistake):
    drawing = Drawing(1, churn_routes=1).sites("core a b edge", targets=1)
    network = drawing.reroute("core a b edge", "core p q edge", at_s).network()
    network.routers["source"] = Source.LOOPBACK
    routers, examples = Routers(network), Examples()
    for sent_s in 0, 200:
        routers.probe(0, Method.UDP, network.target(0), 1, 1, 1, sent_s)
    way = drawing.routers(f"gw0 up0 core {chain} edge")
    hops = [Hop(n, [text(network.addresses_of(k)[0])], "inferred") for n, k in enumerate(way, 1)]
    route, map_ = SimpleNamespace(vantage=0, prefix=0, hops=hops), Mock(network=network)
    map_.rows.return_value = map_.rows_for.return_value = []
    history = History(network, routers.counters())
    paths = audit_paths(map_, history, [(0, 0)], (), lambda pairs: [route] * len(pairs), examples)
    assert examples.get("wrong paths by cause") == (mistake and [f"1: {mistake}"])
    assert paths.mixed == (mistake == "mixes states")


def test_no_second_counts_for_two_states_where_changes_overlap():
    """The first link's routes change only after the second's."""
    drawing = Drawing(1).sites("core a mid b edge", targets=1)
    drawing.reroute("core a mid", "core p mid", 1e6).reroute("mid b edge", "mid q edge", 1e6)
    network = drawing.network()
    first, second = network.failures["link"].tolist()
    plan = Change(Kind.LINK_DOWN, first, 50, Transient.LOOP, 30), Change(Kind.LINK_DOWN, second, 70)
    routers = Routers(network := replace(network, plan=plan))
    for sent_s in 0, 200:
        routers.probe(0, Method.UDP, network.target(0), 1, 1, 1, sent_s)
    assert [for_s for _, for_s in History(network, routers.counters()).spells(0, 0)] == [70, 0, 130]


def test_missed_links_lower_recall(map_dir):
    edit(map_dir, "links", lambda rows: rows[10:])
    result = score(map_dir)
    assert result.failures() == ["link recall"]
    assert "missed links" in result.render(examples=3)


@pytest.mark.parametrize(("gap", "gate"), [(0, "false links"), (1, "false silent hops")])
def test_a_link_over_an_answering_router_is_false(map_dir, gap, gate):
    near, _, far, *_ = whole_path()
    edit(map_dir, "links", lambda rows: [*rows, {"near": near, "far": far, "gap": gap}])
    assert score(map_dir).failures() == [gate]


def test_a_dropped_or_doubled_target_is_unaccounted_for(map_dir):
    edit(map_dir, "destinations", lambda rows: [*rows[1:], rows[1]])
    assert score(map_dir).targets.accounted.part == len(NETWORK.prefixes) - 2


def test_a_nested_target_neither_doubles_nor_replaces_a_row(map_dir):
    def nest(rows):
        return [*rows, rows[0] | {"prefix": rows[0]["prefix"].partition("/")[0] + "/96"}]

    edit(map_dir, "destinations", nest)
    assert score(map_dir).failures() == []
    edit(map_dir, "destinations", lambda rows: rows[1:])
    assert "targets accounted for" in score(map_dir).failures()


def test_a_last_hop_must_be_the_last_router_and_have_answered(map_dir):
    def too_early(rows):
        rows[0]["last_hop"] = addresses(NETWORK, 2, 0)[0]
        return rows

    edit(map_dir, "destinations", too_early)
    assert score(map_dir).targets.last_hops.part == len(NETWORK.prefixes) - 1
    for part in (map_dir / "hops.parquet").iterdir():
        pq.write_table(pq.read_table(part).slice(0, 0), part)
    result = score(map_dir)
    assert result.targets.last_hops.part == result.links.recall.part == 0


@pytest.mark.parametrize("column", ["hop", "ending"])
def test_one_wrong_distance_or_ending_fails_the_round(map_dir, column):
    def change(rows):
        row = next(row for row in rows if row["ending"] == "reached")
        row[column] = {"hop": row["hop"] + 9, "ending": "dark"}[column]
        return rows

    edit(map_dir, "destinations", change)
    assert score(map_dir).failures() == ["wrong hops or endings"]


def test_one_false_last_hop_fails_a_round_of_any_size(perfect):
    result = score(perfect)
    result.targets.last_hops, result.targets.false_last_hops = Ratio.of(999_999, 1_000_000), 1
    assert result.failures() == ["false last hops"]


def test_true_endings_follow_the_targets_fates():
    fates = Fate.ANSWERS, Fate.DARK, Fate.LATE_UNREACHABLE, Fate.LOOP, Fate.PACKET_TOO_BIG
    network = Drawing(loss=0.9).sites("core edge#", targets=5, fates=fates).network()
    endings = Endings(Flows(network), Method.UDP)
    found = [endings.ending(0, prefix) for prefix in range(5)]
    assert found == ["reached", "dark", "unreachable", "loop", "packet_too_big"]


def test_false_aliases_lower_precision(map_dir):
    edit(map_dir, "interfaces", lambda rows: [row | {"router": "one"} for row in rows])
    aliases = score(map_dir).aliases
    assert "false aliases" in score(map_dir).failures()
    assert aliases.precision.share < 0.1
    assert aliases.recall.share == 1


def test_overruns_tell_known_routers_from_new_ones(perfect):
    routers = Routers(NETWORK)
    first = NETWORK.path(0, NETWORK.target(0))[0]
    assert first.address and not NETWORK.routers["inventory"][first.router]
    for _ in range(11):
        routers.probe(0, Method.UDP, NETWORK.target(0), 1, 0, 1, 0.0)
    result = score(perfect, routers)
    assert (result.load.overruns, result.load.overruns_known) == (1, 0)
    assert result.failures() == ["overruns", "overruns of configured budgets"]
    assert score(perfect, routers, previous=perfect).load.overruns_known == 1
    for _ in range(11):
        routers.probe(0, Method.UDP, NETWORK.target(0), 1, 0, 1, 60.0)
    assert score(perfect, routers).load.overruns_known == 1


def test_overruns_tell_listed_routers_from_others(perfect):
    hop, figures = NETWORK.path(0, NETWORK.target(0))[0], []
    for is_listed in False, True:
        network = replace(NETWORK, routers=NETWORK.routers.copy())
        network.routers["inventory"][hop.router] = is_listed
        routers = Routers(network)
        for _ in range(11):
            routers.probe(0, Method.UDP, NETWORK.target(0), 1, 0, 1, 0.0)
        result = audit(network, perfect, routers.counters())
        assert ("overruns of listed routers" in result.failures()) == is_listed
        load = result.load
        figures.append((load.overruns, load.overruns_listed))
    assert figures == [(1, 0), (1, 1)]


def test_drops_at_a_tight_router_count_apart_only_while_a_first_round_learns(perfect):
    network = replace(NETWORK, routers=NETWORK.routers.copy())
    network.routers["burst"][NETWORK.path(0, NETWORK.target(0))[0].router] = 1
    routers = Routers(network)

    def load_after_a_burst(at_s, **options):
        for _ in range(3):
            routers.probe(0, Method.UDP, NETWORK.target(0), 1, 0, 1, at_s)
        load = score(perfect, routers, network, **options).load
        return load.overruns, load.learning_drops

    assert load_after_a_burst(0) == (0, 2)
    assert load_after_a_burst(1, previous=perfect) == (1, 0)
    assert load_after_a_burst(6) == (1, 4)
    assert score(perfect, routers, network).failures() == ["overruns"]


def test_echo_requests_are_held_to_the_rate(perfect):
    routers, address = Routers(NETWORK), NETWORK.path(0, NETWORK.target(0))[0].address
    for n in range(100):
        routers.probe(0, Method.ICMP, address, 1, 0, 64, n / 200)
    assert score(perfect, routers).failures() == []
    routers.probe(0, Method.BIG_ECHO, address, 1, 0, 64, 0.6)
    assert score(perfect, routers).failures() == ["Echo Requests"]


def test_hot_load_leaves_out_what_a_last_hop_owes(perfect):
    routers, last = Routers(NETWORK), (NETWORK.prefixes_behind * ~NETWORK.mute).argmax()
    address = next(iter(NETWORK.addresses_of(last)))
    for n in range(50):
        routers.settle(TOKEN, last, n, 0, address)
    assert score(perfect, routers).load.hot_load == 50 - NETWORK.prefixes_behind[last]


@pytest.mark.parametrize("trouble", [{"lag_s": 1.0}, {"overflows": 1}])
def test_a_struggling_emulator_voids_the_run(perfect, trouble):
    counters = replace(Routers(NETWORK).counters(), **trouble)
    assert "void" in audit(NETWORK, perfect, counters, pairs=10).failures()[0]


def test_a_map_of_another_network_is_refused(perfect):
    with pytest.raises(InputError):
        score(perfect, network=tiny(agents=2))


@pytest.mark.parametrize("per_packet", [0, 1])
def test_a_doubtful_link_counts_only_if_real_and_behind_a_per_packet_balancer(tmp_path, per_packet):
    network = tiny(per_packet=per_packet, per_destination=0, silent=0)
    flows = Flows(network)
    prefix = next(p for p in range(120) if flows.balanced(flows.layers(0, p)[:-1]))
    path = addresses(network, 0, prefix)
    skipping = [path[0], path[-1]]
    sketch = Sketch()
    sketch.job = network.job()
    for flow, hops in enumerate([path, skipping]):
        sketch.probe(0, prefix, hops, target=text(network.target(prefix)), flow=flow)
    sketch.build(tmp_path)

    def publish(name, pairs):
        near, far = zip(*pairs, strict=True)
        columns = {"near": near, "far": far, "gap": [0] * len(near), "why": [""] * len(near)}
        pq.write_table(pa.table(columns), tmp_path / f"{name}.parquet")

    publish("links", [skipping])
    publish("doubtful_links", [path[-2:], skipping])
    links = score(tmp_path, network=network).links
    assert (links.recall.part, links.doubtful, links.false) == (per_packet, 2, 1)


def test_real_graphs_count_a_router_that_answers_from_its_egress_once(tmp_path):
    network = tiny(from_egress_to_destination=0.5)
    trace_everything(network, tmp_path)
    fine = score(tmp_path, network=network).links
    pooled = score(tmp_path, network=replace(network, real_graphs=True)).links
    assert fine.recall == fine.recall_by_address == pooled.recall_by_address
    assert pooled.recall.whole < fine.recall.whole


@pytest.mark.parametrize(("low", "holds"), [(0.9, True), (0.0, False)])
def test_the_maps_intervals_are_held_against_the_truth(map_dir, low, holds):
    interval = {"value": low, "low": low, "high": low + 0.1}
    manifest = json.loads((map_dir / "manifest.json").read_text())
    manifest["estimate"] = {"pairs": 1, "path_accuracy": interval, "link_coverage": None}
    (map_dir / "manifest.json").write_text(json.dumps(manifest))
    honesty = score(map_dir).honesty
    assert (honesty.path_accuracy.holds, honesty.link_coverage.holds) == (holds, False)


def test_a_path_of_one_flow_holds_only_some_traceroutes(perfect, tmp_path, monkeypatch):
    assert score(perfect).paths.traceroutes_held.share > 0.8
    monkeypatch.setattr("hopfleet.builder.build.with_branches", lambda index, *_: index)
    network = tiny()
    paths = score(trace_everything(network, tmp_path), network=network).paths
    assert paths.traceroutes_held.share < 0.8 < paths.accuracy.share


def listed(path):
    words = {None: "silent", "?": "unknown"}
    return [
        Hop(n, (), words[hop]) if hop in words else Hop(n, tuple(hop.split()), "inferred")
        for n, hop in enumerate(path, 1)
    ]


def test_every_real_flow_is_a_right_path():
    network = tiny(silent=0.2, looping=0.3, from_egress_to_destination=0.2)
    flows = Flows(network)
    for prefix in range(len(network.prefixes)):
        for flow in range(1, 6):
            path = listed(addresses(network, flow % 3, prefix, flow))
            assert judge(flows, flow % 3, prefix, path).mistake == ""


@pytest.mark.parametrize(
    ("damage", "mistake", "false_silent"),
    [
        (lambda p: p[:-1], "too short", 0),
        (lambda p: [*p, *p], "too long", 0),
        (lambda p: [p[0], "?", *p[2:]], "unknown hop", 0),
        (lambda p: [p[0], None, *p[2:]], "silent hop not at that hop", 1),
        (lambda p: [p[0], *p[2:]], "address not at that hop", 0),
        (lambda p: [f"{p[0]} {p[1]}", *p[1:]], "address not at that hop", 0),
    ],
)
def test_wrong_paths_are_told_apart(damage, mistake, false_silent):
    path = whole_path()
    prefix = next(p for p in range(120) if addresses(NETWORK, 0, p) == path)
    verdict = judge(Flows(NETWORK), 0, prefix, listed(damage(path)))
    assert (verdict.mistake, verdict.false_silent) == (mistake, false_silent)


def test_a_silent_hop_in_a_shifted_path_counts_apart():
    path = whole_path()
    prefix = next(p for p in range(120) if addresses(NETWORK, 0, p) == path)
    verdict = judge(Flows(NETWORK), 0, prefix, listed([path[0], None, *path[1:3]]))
    assert (verdict.false_silent, verdict.misplaced_silent) == (0, 1)


def test_a_measured_silence_is_false_wherever_it_stands():
    path = whole_path()
    prefix = next(p for p in range(120) if addresses(NETWORK, 0, p) == path)
    shifted = listed([path[0], None, *path[1:3]])
    assert judge(Flows(NETWORK), 0, prefix, shifted, unanswered={2}).false_silent == 1
    assert judge(Flows(NETWORK), 0, prefix, listed([None, None, *path[2:]])).false_silent == 2


@pytest.mark.parametrize(("fate", "hops"), [(Fate.UNREACHABLE, 4), (Fate.DARK, 3)])
def test_a_last_hop_that_forwards_expired_packets_answers_only_by_refusing(fate, hops):
    drawing = Drawing().sites("core edge", fates=[fate])
    path = addresses(drawing.network(), 0, 0)
    flows = Flows(drawing.set("edge", quirks=Quirk.FORWARDS_EXPIRED).network())
    assert [n for n in (3, 4) if not judge(flows, 0, 0, listed(path[:n])).mistake] == [hops]


def test_a_path_stitched_from_two_flows_is_wrong():
    network = tiny(silent=0)
    mistakes = set()
    for prefix in np.flatnonzero(network.prefixes["fate"] != Fate.LOOP):
        one, other = (addresses(network, 0, prefix, flow) for flow in (1, 2))
        if len(one) == len(other):
            stitched = [pair[n % 2] for n, pair in enumerate(zip(one, other, strict=True))]
            mistakes.add(judge(Flows(network), 0, prefix, listed(stitched)).mistake)
    assert mistakes == {"", "no one flow runs through"}


@pytest.mark.parametrize(("spacing_s", "passes"), [(0.2, True), (0.0001, False)])
def test_a_tracer_without_leases_overruns_routers_and_sees_false_silent_hops(
    tmp_path, spacing_s, passes
):
    routers, sketch, clock = Routers(NETWORK), Sketch(), count()
    sketch.job = NETWORK.job()
    for prefix in range(len(NETWORK.prefixes)):
        target, path = NETWORK.target(prefix), []
        for hop_limit in range(1, len(NETWORK.path(0, target)) + 1):
            answer = routers.probe(0, Method.UDP, target, 1, 0, hop_limit, next(clock) * spacing_s)
            path.append(answer and text(answer.responder))
        sketch.probe(0, prefix, path, target=text(target))
        sketch.link(path)
    sketch.build(tmp_path)
    result = score(tmp_path, routers)
    assert (result.load.overruns == 0, result.false_silent_hops == 0) == (passes, passes)
