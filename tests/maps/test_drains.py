"""Draining several routers and links at once."""

import csv
from itertools import combinations, pairwise

import pyarrow as pa
import pytest
from typer.testing import CliRunner

from hopfleet.cli import app
from hopfleet.core.errors import InputError
from hopfleet.inputs import read_pairs
from hopfleet.maps.queries import traffic
from hopfleet.maps.queries.drains import usage
from hopfleet.maps.queries.export.tables import csv_lines
from tests.support.maps import Sketch, ip, prefix

# Two diamonds in a row.
FLOWS = [[1, 2, a, 5, b, 8, 9] for a in (3, 4) for b in (6, 7)]
ROUTERS = [3, 4, 5, 6, 7]
LINKS = [(2, 3), (2, 4), (4, 5), (6, 8), (7, 8)]


@pytest.fixture(scope="module")
def map_(tmp_path_factory):
    """Prefixes 0 to 2 share those flows. Prefix 3 is routed through router 3 alone."""
    sketch = Sketch(prefixes=4, vantages=2)
    for vantage in range(2):
        for flow, path in enumerate(FLOWS):
            sketch.route(vantage, 0, path, flow=flow)
        sketch.route(vantage, 3, [1, 2, 3, 20, 21])
    for member in 1, 2:
        sketch.add("members", member, 0)
    return sketch.build(tmp_path_factory.mktemp("map"))


def named(drained):
    routers = [ip(each) for each in drained if each in ROUTERS]
    return routers, [(ip(each[0]), ip(each[1])) for each in drained if each in LINKS]


def is_cut(path, drained):
    return not {*path, *pairwise(path)}.isdisjoint(drained)


@pytest.mark.parametrize("size", [1, 2, 3])
def test_a_pair_is_stranded_just_if_all_its_flows_are_cut(map_, monkeypatch, size):
    monkeypatch.setattr(usage, "MAX_PATHS", 0)
    ways = dict.fromkeys(range(3), FLOWS) | {3: [[1, 2, 3, 20, 21]]}
    for drained in combinations(ROUTERS + LINKS, size):
        cuts = {n: [is_cut(path, drained) for path in paths] for n, paths in ways.items()}
        answer = traffic.drain(map_, *named(drained))
        stranded = [(v, prefix(n)) for n in ways if all(cuts[n]) for v in ("v0", "v1")]
        assert [(pair.vantage, pair.prefix) for pair in answer.stranded] == stranded, drained
        assert (answer.pairs, answer.sole.pairs) == (
            2 * sum(map(any, cuts.values())),
            len(stranded),
        )
        assert answer.exact


def test_pages_of_stranded_pairs_fit_together(map_):
    counts = traffic.count_all(map_, *named([3, 4]), exact=True)
    whole = traffic.stranded(map_, counts, 100).to_pylist()
    assert len(whole) == 8
    for offset in range(10):
        for limit in range(4):
            assert (
                traffic.stranded(map_, counts, limit, offset).to_pylist() == whole[offset:][:limit]
            )


def test_the_command_writes_pairs_that_path_reads(map_, tmp_path):
    def run(*line):
        line = [*line, f"--map={map_.directory}"]
        return CliRunner().invoke(app, line, catch_exceptions=False).output

    out = tmp_path / "stranded.csv"
    said = run("drain", ip(6), f"--link={ip(7)}, {ip(8)}", f"--out={out}", "--limit=1")
    assert "with no other known branch: 6 paths" in said and "and 5 more" in said
    assert len(list(csv.DictReader(out.read_text().splitlines()))) == 6
    assert len(run("path", f"--pairs={out}", "--json").splitlines()) == 6
    for line, message in (
        ([], "from 1 to 1,000"),
        (["--link", ip(7)], "not NEAR,FAR"),
        (["--link", f"{ip(1)},{ip(9)}"], "no link between"),
        ([ip(3), f"--out={map_.directory}/pairs.csv"], "inside the map"),
    ):
        with pytest.raises(InputError, match=message):
            run("drain", *line)


def test_names_that_start_like_formulas_are_read_back(tmp_path):
    names = ["+44-london", "'+44", "=a", "'tis", "plain"]
    pairs = pa.table({"vantage": names, "prefix": [prefix(0)] * len(names)})
    (file := tmp_path / "pairs.csv").write_bytes(b"".join(csv_lines(pairs.column_names, [pairs])))
    assert read_pairs(file).vantages == names
