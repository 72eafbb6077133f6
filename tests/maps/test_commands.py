import json

import pytest
from typer.testing import CliRunner

from hopfleet.cli import app
from hopfleet.core.errors import InputError
from hopfleet.core.findings import Ending
from hopfleet.maps.explain import detailed_route
from tests.support.maps import Sketch, ip, prefix


@pytest.fixture
def run(tmp_path):
    sketch = Sketch(inventory={"[core] 1": [2], "idle": [50]}, asns=[64500, 0, 0, 0])
    sketch.route(0, 0, [1, None, 2, 3])
    sketch.hop(0, 0, 3, 7, flow=1)
    sketch.add("members", 1, 0)
    sketch.build(tmp_path / "map")

    def run(command, *arguments):
        line = [command, "--map", str(tmp_path / "map"), *map(str, arguments)]
        return CliRunner().invoke(app, line, catch_exceptions=False).output

    return run


def test_pairs_are_answered_in_order(run, tmp_path):
    pairs = tmp_path / "pairs.csv"
    pairs.write_bytes(b"\xef\xbb\xbfPrefix;Vantage\r\n2001:DB8:2::/48;v0\r\n2001:db8:1::/48;v1\r\n")
    first, second = map(json.loads, run("path", "--pairs", pairs, "--json").splitlines())
    support = {"scope": "tree", "flows": 1}
    assert first == {
        "vantage": "v0",
        "prefix": prefix(1),
        "hops": [
            {"hop": 1, "addresses": [ip(1)], "evidence": "inferred", "support": support},
            {"hop": 2, "addresses": [], "evidence": "silent"},
            {"hop": 3, "addresses": [ip(2), ip(7)], "evidence": "inferred", "support": support},
            {"hop": 4, "addresses": [ip(3)], "evidence": "inferred", "support": support},
        ],
        "basis": None,
    }
    assert second["hops"] == [{"hop": 1, "addresses": [], "evidence": "unknown"}]
    assert "1  unknown  ?" in run("path", "--pairs", pairs)


def test_one_path_reads_like_a_traceroute(run):
    assert run("path", "--vantage", "v0", "2001:db8:1::5").splitlines() == [
        "v0 to 2001:db8:1::/48 (AS64500): traced, nothing answers after the last hop",
        "   1  2001:db8:aaaa::1                        1.1 ms  measured",
        "   2  *                                               silent",
        "   3  2001:db8:aaaa::2  [core] 1              3.3 ms  measured",
        "  or  2001:db8:aaaa::7",
        "   4  2001:db8:aaaa::3            AS64500     4.4 ms  measured",
        "AS path: 64500",
        "basis: single (only one vantage is known to end at the last hop)",
        "from map 1, which is partial: 3 of 4 targets are unfinished (3 no_result); "
        "2 of 3 vantages lack paths (2 no_probes)",
    ]
    explained = run("path", "--vantage", "v0", prefix(1), "--explain")
    assert f"answered v0 at hop 4 toward {prefix(0)}" in explained


def test_a_silent_hop_is_explained_by_the_probes_that_met_it(run):
    explained = run("path", "--vantage", "v0", prefix(1), "--explain")
    assert f"did not answer v0 at hop 2 toward {prefix(0)}" in explained
    assert "silent (inferred)" in explained


def test_a_silence_that_another_vantage_met_is_explained_at_its_distance(tmp_path):
    sketch = Sketch()
    sketch.route(0, 0, [1, 2, None, None, 5])
    sketch.approach(1, [2])
    sketch.add("crossings", 0, 1, 1, 2)
    route = detailed_route(sketch.build(tmp_path), "v1", prefix(0), explain=True)
    misses = [[(miss.vantage, miss.hop) for miss in hop.unanswered] for hop in route.hops]
    assert misses == [[], [("v0", 3)], [("v0", 4)], []]


def test_a_path_says_why_its_target_is_unreachable(tmp_path):
    sketch = Sketch()
    sketch.route(0, 0, [1, 2])
    sketch.add("ends", 0, Ending.UNREACHABLE, 1, 0, 2, 2)
    sketch.build(tmp_path)
    line = ["path", f"--map={tmp_path}", "--vantage=v0", prefix(0)]
    assert "(code 1, administratively prohibited)" in CliRunner().invoke(app, line).output
    assert json.loads(CliRunner().invoke(app, [*line, "--json"]).output)["code"] == 1


def test_mistakes_are_named(run, tmp_path):
    with pytest.raises(InputError, match="give either"):
        run("path", "--vantage", "v0")
    with pytest.raises(InputError, match="no vantage 'v9'"):
        run("path", "--vantage", "v9", prefix(0))
    (tmp_path / "pairs.csv").write_text("vantage,prefix\nv0,2001:db9::/32\n")
    with pytest.raises(InputError, match=r"pairs\.csv: .* covers 2001:db9::/32"):
        run("path", "--pairs", tmp_path / "pairs.csv")


@pytest.mark.parametrize(
    ("line", "text", "key", "value"),
    [
        (["crossing", "[core] 1"], "[core] 1: 2 paths, 16.67% of all", "prefix_count", 2),
        (["crossing", ip(1), "[core] 1"], "v0  2 paths", "pairs", 2),
        (["router", ip(2)], f"{ip(1)}  > * > {ip(2)} ([core] 1)", "name", "[core] 1"),
        (["unfinished", "--limit", "1"], "and 2 more", "reasons", {"no_result": 3}),
        (["unseen"], "1 of 2 inventory routers", 0, {"name": "idle", "addresses": [ip(50)]}),
    ],
)
def test_questions_answer_in_text_and_json(run, line, text, key, value):
    assert text in run(*line)
    assert json.loads(run(*line, "--json"))[key] == value


@pytest.mark.parametrize("ending", Ending)
def test_every_ending_is_put_in_words(ending, tmp_path):
    sketch = Sketch(prefixes=2)
    sketch.route(0, 0, [1, 2], ending)
    sketch.build(tmp_path, cancelled=True)
    line = ["path", f"--map={tmp_path}", "--vantage=v0", prefix(0)]
    heading = CliRunner().invoke(app, line, catch_exceptions=False).output.splitlines()[0]
    assert " " in heading.partition(", ")[2]
    listed = CliRunner().invoke(app, ["unfinished", f"--map={tmp_path}"]).output
    assert "the round was cancelled before its turn" in listed


def test_diff_and_export(run, tmp_path):
    later = Sketch()
    later.route(0, 0, [1, None, 2, 4])
    later.build(tmp_path / "later", version=2)
    line = ["diff", str(tmp_path / "map"), str(tmp_path / "later")]
    result = CliRunner().invoke(app, line)
    assert f"to 1 prefix\n  {ip(2)} ([core] 1)  > {ip(3)} (AS64500)\n" in result.output
    assert f"was {ip(3)} (AS64500), now {ip(4)}" in result.output
    assert f"hop 4 toward {prefix(0)} was answered by {ip(3)}, and now by {ip(4)}" in result.output
    assert "0 of 1 path changed" in CliRunner().invoke(app, [*line, "--vantage=v1"]).output
    history = run("history", "--map", tmp_path / "later", "--vantage=v0", prefix(0)).splitlines()
    assert history[1] == "map 2, 2023-11-14 22:13:20 to 22:14:20 UTC: rerouted"
    assert f"     4  {ip(4)}     4.4 ms" in history
    run("export", "--format", "csv", "--out", tmp_path / "links.csv")
    assert (tmp_path / "links.csv").read_text().startswith("near,far,gap,delay_ms,")
