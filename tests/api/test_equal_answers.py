"""One seeded incident, as directories, a fleet, SQL and the page each tell of it."""

import json
import re
from random import Random

import duckdb
import pyarrow.parquet as pq
import pytest
from playwright.sync_api import expect
from typer.testing import CliRunner

from hopfleet import client
from hopfleet.api.backend import SavedMaps
from hopfleet.cli import app
from hopfleet.core.errors import HopfleetError, InputError
from hopfleet.lab.simulator import simulate
from tests.maps.test_path_tables import QUERIES
from tests.support.lab import tiny
from tests.support.released import unpack

NETWORK = tiny(7, prefixes=120)
PAIRS = Random(7).choices(
    [(NETWORK.vantage_name(v), NETWORK.prefix_text(p)) for v in range(3) for p in range(120)], k=100
)
GRAPH = "document.querySelector('#overview .graph')?._cyreg?.cy"


def run(*line, **environment):
    result = CliRunner().invoke(app, list(map(str, line)), catch_exceptions=False, env=environment)
    assert result.exit_code == 0, result.output
    return result.output


def ask(*line):
    return json.loads(run(*line, "--json"))


@pytest.fixture(scope="module")
def maps(tmp_path_factory):
    root, failed = (
        tmp_path_factory.mktemp("incident"),
        NETWORK.without_link(*NETWORK.busiest_links(1)),
    )
    (root / "pairs.csv").write_text("vantage,prefix\n" + "".join(f"{v},{p}\n" for v, p in PAIRS))
    old = simulate(NETWORK, NETWORK.job(), root / "old").map_dir
    return old, simulate(failed, failed.job(), root / "map", old).map_dir


@pytest.fixture
def url(serve, maps, monkeypatch):
    monkeypatch.chdir(maps[0].parent)
    for name in "MAX_PATHS", "MAX_COMPARED":  # so that the pairs take several requests
        monkeypatch.setattr(client, name, 30)
    return serve(SavedMaps(maps))


def test_a_fleet_answers_each_command_as_its_directory_does(url, maps):
    glance, (vantage, target) = client.Client(url).overview(version=1), PAIRS[0]
    first, second = (node.name for node in glance.routers.nodes[:2])
    border = glance.ases.edges[0]
    for line in (
        ["path", target, "--vantage", vantage, "--vantage=v002", "--explain"],
        ["path", "--pairs=pairs.csv"],
        ["crossing", first, "--exact"],
        ["crossing", border.a, border.b],
        ["drain", first, second, f"--link={border.a},{border.b}"],
        ["drain", first, second, "--out=/dev/null"],
        ["router", first],
        ["as", border.a],
        ["watched"],
        ["unfinished"],
        ["loads"],
        ["unseen"],
    ):
        for form in [], ["--json"]:
            assert (
                run(*line, *form, f"--api={url}", "--number=1")
                == run(*line, *form, "--map=old")
                != ""
            )
    for line in [], ["--pairs=pairs.csv"], ["--router", border.a, "--far", border.b]:
        expected = run("diff", *maps, *line, "--json")
        for numbers in [], [1], [1, 2]:
            assert run("diff", *numbers, *line, f"--api={url}", "--json") == expected
    line = "history", target, "--vantage", vantage
    assert run(*line, f"--api={url}") == run(*line, "--map=old", "--map=map")


def test_files_from_a_fleet_are_those_from_its_directory(url, tmp_path):
    busiest = client.Client(url).overview().routers.nodes[0].name
    for line in ["drain", busiest], ["export", "--format=graphml"]:
        run(*line, f"--api={url}", "--out", tmp_path / "served")
        run(*line, "--map=map", "--out", tmp_path / "saved")
        assert (tmp_path / "served").read_text() == (tmp_path / "saved").read_text()
        assert (tmp_path / "saved").read_text().count("\n") > 10
    for name in "links", "hops":
        assert client.Client(url).table(name) == pq.read_table(f"map/{name}.parquet")


def test_sql_and_arrow_give_the_commands_answers(url):
    run("export", f"--api={url}", "--format=paths", "--out=paths")
    one_pair, views, interfaces, transits = QUERIES
    lines = map(json.loads, run("path", "--map=map", "--pairs=pairs.csv", "--json").splitlines())
    with duckdb.connect() as sql:
        sql.execute(views)
        for line, row in zip(lines, client.Client(url).paths(PAIRS).to_pylist(), strict=True):
            pair = {name: line[name] for name in ("vantage", "prefix")}
            hops = [(hop["hop"], hop["addresses"], hop["evidence"]) for hop in line["hops"]]
            assert sql.execute(one_pair, pair).fetchall() == hops
            assert [tuple(hop.values()) for hop in row["hops"]] == hops
        one = ask("path", "--map=map", "--vantage", row["vantage"], row["prefix"])
        assert one["as_path"] == row["as_path"] and row["map"] == 2
        # A list may hide a branch behind another's silence, and an AS path is that of one flow.
        address, _, pairs = sql.execute(interfaces).fetchone()
        assert 0.9 <= pairs / ask("crossing", "--map=map", f"{address}/128")["pairs"] <= 1
        asn, pairs = sql.execute(transits).fetchone()
        assert 0.9 <= pairs / ask("as", "--map=map", asn)["pairs"] <= 1


def test_the_page_shows_the_commands_answers(url, maps, page):
    def click_on(name):
        page.wait_for_function(f"name => {GRAPH}?.$id(name).length", arg=name)
        position = page.evaluate(f"name => {GRAPH}.$id(name).renderedPosition()", name)
        page.locator("#overview .graph").click(position=position)

    def busiest():
        name, pairs, _ = page.locator("#overview tr").nth(1).inner_text().split()
        assert pairs == f"{ask('crossing', '--map=map', name)['pairs']:,}"
        return name

    vantage, target = PAIRS[0]
    page.goto(f"{url}#vantage={vantage}&target={target}")
    route = ask("path", "--map=map", "--vantage", vantage, target)
    expect(page.locator("#path .who a.address")).to_have_text(
        [a for hop in route["hops"] for a in hop["addresses"]]
    )
    expect(page.locator("#path .as-path a")).to_have_text([f"AS{n}" for n in route["as_path"]])

    click_on(name := busiest())
    expect(page.get_by_label("AS", exact=True)).to_have_value(name)
    rows = [rf"^AS{n['asn']}.*{n['pairs']:,}$" for n in ask("as", "--map=map", name)["neighbours"]]
    expect(page.locator("#as tr:has(td)")).to_have_text(list(map(re.compile, rows)))

    page.get_by_role("button", name="Core routers").click()
    click_on(name := busiest())
    expect(page.locator("#router .centre")).to_have_text(name)
    page.get_by_text("What draining it would touch").click()
    pairs = ask("crossing", "--map=map", name)["sole"]["pairs"]
    expect(page.locator("#router .stat", has_text="no other known").locator("b")).to_have_text(
        f"{pairs:,}"
    )

    failed = ask("diff", *maps)["causes"][0]["links"][0]
    page.wait_for_function(f"() => {GRAPH}.edges('.down').length")
    marked = page.evaluate(f"{GRAPH}.edges('.down').connectedNodes().map(node => node.id())")
    assert {failed["near"]["router"], failed["far"]["router"]} <= set(marked)
    slow = [
        edge for edge in client.Client(url).overview().routers.edges if (edge.delay_ms or 0) >= 25
    ]
    assert page.evaluate(f"{GRAPH}.edges('.slow').length") == len(slow) > 0
    page.reload()
    expect(page.get_by_role("button", name="Core routers")).to_have_attribute(
        "aria-pressed", "true"
    )


def test_a_state_directory_and_a_configuration_are_sources_too(url, credentials, tmp_path):
    state = f"--state={unpack(tmp_path, 'second') / 'finished'}"
    assert [ask("diff", state)[key] for key in ("old", "new")] == [1, 2]
    assert [ask("diff", 2, 1, state)[key] for key in ("old", "new")] == [2, 1]
    assert ask("unfinished", state) == ask("unfinished", "--map", tmp_path / "map")
    (config := tmp_path / "fleet.toml").write_text(
        f'data = "d"\ncredentials = "{credentials}"\n[job]\ntargets = "t"\nvantages = "v"\n'
        f'[[replica]]\nname = "a"\nhost = "127.0.0.1"\napi = "{url.removeprefix("http://")}"\n'
    )
    for line, first in (["diff"], "map 1 to map 2"), (["diff", "map", "old"], "map 2 to map 1"):
        assert run(*line, HOPFLEET_CONFIG=str(config)).startswith(first)
    for line, message in (
        (["unseen"], "give either"),
        (["unseen", state, "--map=map"], "give either"),
        (["unseen", "--map=map", "--map=old"], "only once"),
        (["unseen", "--map=map", "--number=1"], "does not go with --map"),
        (["diff", "old"], "two directories"),
        (["diff", "old", "map", state], "two directories"),
        (["diff", 2, 1, "--map=map"], "as arguments"),
        (["diff", "--far=AS1", f"--api={url}"], "needs a router"),
        (["as", "x", f"--api={url}"], "AS number"),
        (["as", 1, f"--api={url}"], "no router in AS1"),
    ):
        with pytest.raises(InputError, match=message):
            run(*line)


@pytest.mark.parametrize("limit", [23, 11_000])
def test_long_lists_are_fetched_in_pages(url, maps, monkeypatch, limit):
    monkeypatch.setattr(client, "MAX_ROWS", 20)
    glance, options = client.Client(url).overview(), [f"--limit={limit}", "--json"]
    busiest, asn = glance.routers.nodes[0].name, glance.ases.nodes[0].name
    for line in ["crossing", busiest], ["drain", busiest], ["as", asn], ["unfinished"], ["watched"]:
        assert run(*line, *options, f"--api={url}") == run(*line, *options, "--map=map")
    assert run("diff", *options, f"--api={url}") == run("diff", *maps, *options)


def test_a_server_that_ignores_the_offset_is_not_believed(url, monkeypatch):
    monkeypatch.setattr(client, "MAX_ROWS", 20)
    asker = client.Client(url)
    ask, busiest = asker._ask, asker.overview().routers.nodes[0].name
    monkeypatch.setattr(asker, "_ask", lambda *args, offset=0, **query: ask(*args, **query))
    with pytest.raises(HopfleetError, match="ignores `offset`"):
        asker.drain([busiest], limit=50)
