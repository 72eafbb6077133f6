"""Names and labels, from the input files to paths, events and their filters."""

import json
from random import Random

import pytest
from typer.testing import CliRunner

from hopfleet.cli import app
from hopfleet.core.errors import InputError
from hopfleet.core.labels import Labels, pack
from hopfleet.events import filtering
from hopfleet.events.log import Query
from hopfleet.events.render import headline, in_full
from hopfleet.inputs import load_job
from hopfleet.lab.emulator.drawing import Drawing
from hopfleet.lab.simulator import simulate
from hopfleet.lab.simulator.watch import Watch
from hopfleet.maps.reader import Map
from tests.monitor.scenes import FOR_GOOD_S, Sketch

CIRCUIT = 'CID 7 <b>"x"\x1b[2J'
SHOWN = 'et-0/0/1: CID 7 <b>"x"?[2J'


def add_columns(path, heading, cells):
    first, *rows = path.read_text().splitlines()
    path.write_text("\n".join([f"{first},{heading}", *(f"{it},{cells(it)}" for it in rows)]))


@pytest.fixture(scope="module")
def night(tmp_path_factory):
    """The link from A to B fails. It leads to two origins of three."""
    drawing = Drawing(vantages=2).link("core A B").reroute("A B", "A X B", FOR_GOOD_S)
    drawing.sites("B e#", 2, 2).sites("core e#", 1, 2).set("core A B", inventory=True)
    sketch, root = Sketch(drawing), tmp_path_factory.mktemp("night")
    sketch.network.write_inputs(root, ["127.0.0.1:1"])
    quoted = '"' + CIRCUIT.replace('"', '""') + '"'
    add_columns(root / "routers.csv", "interface,label", lambda _: f"et-0/0/1,{quoted}")
    add_columns(root / "vantages.csv", "Label", lambda row: "Oslo  DC" * ("v000" in row))
    add_columns(root / "targets.csv", "label", lambda row: row[:8] if ":2:" in row else "Acme")
    (root / "watch.csv").write_text("vantage,prefix,label\nv001,3fff:1::1,DNS\n")
    files = (root / f"{name}.csv" for name in ("targets", "vantages", "routers"))
    job = load_job(*files, watch=root / "watch.csv")
    watch = Watch(sketch.network, job, map_dir := simulate(sketch.network, job, root / "m").map_dir)
    watch.change(sketch.fail("A B"))
    (event,) = watch.run(40)
    names = {name: f"core-{n}" for n, name in enumerate(drawing.names)}
    return map_dir, event, names


def run(*arguments):
    result = CliRunner().invoke(app, [*map(str, arguments)], catch_exceptions=False)
    assert result.exit_code == 0
    return result.stdout


def test_an_event_names_its_routers_and_the_circuit(night):
    _, event, names = night
    link = f"{names['A']} > {names['B']} ({event.far}, {SHOWN})"
    assert headline(event).startswith(f"link {link} is down")
    assert "      origins: AS4200000000 (Acme), AS4200000001" in in_full(event)


def test_a_path_has_the_labels_of_its_pair_and_interfaces(night):
    first, *hops = run("path", "--map", night[0], "--vantage=v000", "3fff:1::1").splitlines()
    assert first.startswith("v000 (Oslo DC) to 3fff:1::/48 (AS4200000000, Acme): ")
    assert [line.endswith(SHOWN) for line in hops[:6]] == [False] * 2 + [True] * 3 + [False]
    route = json.loads(run("path", "--map", night[0], "--vantage=v001", "3fff:1::1", "--json"))
    assert (route["label"], route["vantage_label"]) == ("DNS", None)


def test_a_crossing_is_told_by_origin(night):
    asked = "crossing", "--map", night[0], night[2]["B"], "--by=origin"
    assert "2 origins\n  AS4200000000  4 paths  2 prefixes  Acme\n  AS4200000001" in run(*asked)
    origins = json.loads(run(*asked, "--json"))["sole"]["origins"]
    assert origins[1] == {"asn": 4200000001, "pairs": 4, "prefixes": 2, "label": None}


@pytest.mark.parametrize(
    ("asked", "is_kept"),
    [
        ({"router": "A"}, True),
        ({"router": "B"}, True),
        ({"router": "core"}, False),
        ({"prefix": "3fff:1:1::9"}, True),
        ({"prefix": "3fff:2::/32"}, True),
        ({"prefix": "3fff:3::/32"}, False),
        ({"prefix": "2001:db8::/32"}, False),
        ({"asn": 4200000001}, True),
        ({"asn": 4200000002}, False),
        ({"router": "A", "asn": 4200000002}, False),
    ],
)
def test_a_filter_goes_by_the_paths(night, asked, is_kept):
    map_dir, event, names = night
    query = Query(**{key: names.get(value, value) for key, value in asked.items()})
    assert filtering.concerning(Map(map_dir), [event], query) == [event] * is_kept


@pytest.mark.parametrize("query", [Query(router="cor-1"), Query(prefix="10.0.0.0/8")])
def test_a_slip_in_a_filter_is_no_quiet_night(night, query):
    with pytest.raises(InputError):
        filtering.check(query, Map(night[0]))


def test_every_label_is_found_and_no_other():
    random = Random(1)
    labels = {f"{random.randrange(999):x}": "é" * random.randrange(1, 9) for _ in range(300)}
    found = Labels(pack(labels))
    assert all(found.get(key := f"{n:x}") == labels.get(key) for n in range(999))
