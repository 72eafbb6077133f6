"""A successor does not build on what an earlier release has found."""

import msgspec
import pyarrow as pa
import pyarrow.parquet as pq
import pytest

from hopfleet.builder.build import build
from hopfleet.core.findings import Ending
from hopfleet.lab.emulator.drawing import Drawing
from hopfleet.lab.emulator.tables import Fate
from hopfleet.planner.notebook import gather, to_findings, to_rows
from hopfleet.shard.shard import Shard
from hopfleet.store import batches
from tests.support.scripted import Round

NETWORK = Drawing(3).sites("core agg# edge#", 3, targets=3, fates=[Fate.ANSWERS]).network()


def stored(findings, number):
    _, tables = msgspec.msgpack.decode(batches.encode(findings))
    payload = msgspec.msgpack.encode([number, tables])
    return list(map(batches.decode, batches.gather([payload] * 2, None)))


def test_an_earlier_releases_results_have_no_time(tmp_path):
    hops = gather(Round(NETWORK, NETWORK.job(), tmp_path / "first").run.batches)["hops"]
    added = ["time", "wait_s", "step"]
    saved = stored({"hops": hops.drop_columns(added)}, 6)
    assert build(NETWORK.job(), saved, tmp_path / "old", 1, 0.0, 1.0).probes == len(hops)
    table = pq.read_table(tmp_path / "old" / "hops.parquet", columns=added)
    assert [column.null_count for column in table.columns] == [len(table)] * 3


@pytest.mark.parametrize("has_begun_again", [False, True])
def test_an_earlier_releases_false_ends_are_found_again(tmp_path, has_begun_again):
    found = gather(Round(NETWORK, NETWORK.job(), tmp_path / "first").run.batches)
    assert not gather(stored({"hops": found["hops"]}, batches.FORMAT))["kept"]
    false = [(prefix, Ending.LOOP, *rest) for prefix, _, *rest in to_rows(found["ends"])]
    saved = stored({"hops": found["hops"]} | to_findings({"ends": false}), 5)
    saved += [to_findings({"afresh": [(0,)]})] * has_begun_again  # and died before its first end

    def resumed(job, round, index, epoch, now, _, previous):
        return Shard(job, round, index, epoch, now, saved, previous)

    result = Round(NETWORK, NETWORK.job(), tmp_path / "resumed", make_shard=resumed)
    ends = {row[0]: row[1] for row in to_rows(gather(result.run.batches)["ends"])}
    assert ends == {row[0]: row[1] for row in to_rows(found["ends"])}
    assert Ending.LOOP not in ends.values()


def test_an_earlier_releases_aliases_are_kept_only_if_nothing_is_traced_again(tmp_path):
    first = Round(NETWORK, NETWORK.job(), tmp_path / "first")
    found = gather(first.run.batches)
    links = {row[:2] for row in to_rows(found["links"])}
    edges = sorted({far for _, far in links} - {near for near, _ in links})
    false = {"aliases": [(edges[0], 1, edges[1])], "links": [(edges[1], edges[2], 1, False)]}
    saved = stored({"hops": found["hops"]} | to_findings(false), 5)

    def resumed(job, round, index, epoch, now, _, previous):
        return Shard(job, round, index, epoch, now, saved, previous)

    def built(name, findings):
        manifest = build(NETWORK.job(), findings, tmp_path / name, 1, 0.0, 1.0)
        # Which of a router's ways in are seen with each link is chance.
        links = pq.read_table(tmp_path / name / "links.parquet", columns=["far", "gap"])
        return manifest.interfaces - manifest.routers, len({*to_rows(links)})

    again = Round(NETWORK, NETWORK.job(), tmp_path / "resumed", make_shard=resumed).run.batches
    aliases, true = built("true", first.run.batches)
    assert built("traced again", [*saved, *again]) == (aliases, true)
    # The false link has no results, so the verifier drops it either way.
    assert built("as it was", [*saved, *first.run.batches]) == (aliases + 1, true)


def test_an_earlier_release_may_have_traced_a_prefix_in_a_later_shard(tmp_path):
    first = Round(NETWORK, NETWORK.job(), tmp_path / "first").run
    found = gather(first.batches)
    false = [(prefix, Ending.LOOP, *rest) for prefix, _, *rest in to_rows(found["ends"])]
    hops = pa.Table.from_pylist(
        [
            row | {"id": row["id"] + (1 << 34), "hop_limit": row["hop_limit"] + 1}
            for row in found["hops"].to_pylist()
        ],
        found["hops"].schema,
    )
    old = stored({"hops": hops} | to_findings({"ends": false}), 5)
    both = [to_findings({"afresh": [(0,)]}), *first.batches, *old]
    assert build(NETWORK.job(), both, tmp_path / "both", 1, 0.0, 1.0).probes == 2 * len(hops)
    for name in "destinations.parquet", "links.parquet":
        assert pq.read_table(tmp_path / "both" / name) == pq.read_table(first.map_dir / name)
