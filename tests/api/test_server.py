import asyncio
import base64
import json
import re
import shutil
import threading
from contextlib import closing
from http.client import HTTPConnection
from pathlib import Path
from unittest.mock import AsyncMock
from urllib.parse import urlencode

import jsonschema
import pytest
from msgspec.structs import replace
from prometheus_client.parser import text_string_to_metric_families
from typer.testing import CliRunner

from hopfleet.api import access, event_routes, routes
from hopfleet.api.backend import SavedMaps
from hopfleet.api.history import MAX_SAMPLES, Recorder
from hopfleet.api.library import Lane, SharedLookup
from hopfleet.cli import app
from hopfleet.client import Client
from hopfleet.core.errors import HopfleetError, InputError
from hopfleet.core.orders import Preview
from hopfleet.events.render import since_mapped
from hopfleet.mapfile import checksums
from hopfleet.mapfile.manifest import read_manifest, write_manifest
from hopfleet.net import Unavailable
from hopfleet.net.tokens import Scope, token_file
from tests.support.events import change
from tests.support.maps import ip, prefix

TRACE = json.dumps({"vantage": "v0", "target": "2001:db8:1::1"})


def fetch(url, route, body=None, **headers):
    with closing(HTTPConnection(url.removeprefix("http://"), timeout=60)) as connection:
        connection.request("POST" if body else "GET", route, body, headers)
        response = connection.getresponse()
        response.body = response.read()
        return response


def bearer(credentials):
    return f"Bearer {token_file(credentials, Scope.TRACE).read_text()}"


def test_latest_is_404_then_the_manifest_and_503_in_a_fault(url, fleet, maps):
    fleet.published = 0
    assert fetch(url, "/v1/maps/latest").status == 404
    fleet.published = 1
    manifest = json.loads((maps[0] / "manifest.json").read_text())
    assert json.loads(fetch(url, "/v1/maps/latest").body) == manifest
    assert fetch(url, "/v1/maps/2").status == 404  # on disk, but not yet published
    for fleet.failure in Unavailable("no quorum"), TimeoutError():
        response = fetch(url, "/v1/maps/latest")
        assert response.status == 503
        assert json.loads(response.body)["error"]


def test_every_described_operation_answers_as_described(url, fleet, monkeypatch):
    monkeypatch.setattr(event_routes, "STREAM_S", 0)
    fleet.report(change("a link", near=ip(1), far=ip(2)))
    description = json.loads(fetch(url, "/v1/openapi.json").body)
    described = [(path, *it) for path, its in description["paths"].items() for it in its.items()]
    assert len(described) == len(routes.ROUTES)
    fleet.maintain = AsyncMock(side_effect=lambda window: window)
    fleet.preview = AsyncMock(return_value=Preview(None))
    values = {"version": 2, "name": "manifest.json", "vantage": "v0", "target": prefix(0)}
    values |= {"router": ip(2), "near": ip(1), "far": ip(2), "asn": 64500, "id": 1}
    pairs, drained = {"pairs": [["v0", prefix(1)]]}, {"routers": [ip(2)], "links": [[ip(2), ip(7)]]}
    for path, method, operation in described:
        parameters = operation["parameters"]
        assert re.findall(r"{(\w+)}", path) == [p["name"] for p in parameters if p["in"] == "path"]
        query = {
            p["name"]: values[p["name"]] if p["required"] else p["schema"]["default"]
            for p in parameters
            if p["in"] == "query"
        }
        route = f"{path.format(**values)}?{urlencode(query)}"
        question = json.dumps(drained if "drain" in path else pairs).encode()
        question = b'{"action": "reload"}' if "commands" in path else question
        question = b'{"until": 1}' if "maintenance" in path else question
        body = None if method == "get" else TRACE if "traces" in path else question
        response = fetch(url, route, body, Authorization=f"Bearer {fleet.grant('x', 'operate')}")
        assert response.status == 200, (route, response.body)
        is_from_map = re.search("{version}|/pairs|/traces|/check", path)
        assert response.headers["Map-Version"] == ("2" if is_from_map else None)
        media = operation["responses"]["200"]["content"]
        assert media.keys() & {response.headers.get_content_type(), "*/*"}, route
        if content := operation["responses"]["200"]["content"].get("application/json"):
            schema = content["schema"] | {"components": description["components"]}
            jsonschema.validate(json.loads(response.body), schema)


@pytest.mark.parametrize(
    ("route", "status", "message"),
    [
        ("/v1/maps/2/path?vantage=v0", 400, "target"),
        ("/v1/maps/2/path?vantage=nobody&target=2001:db8:1::1", 400, "no vantage 'nobody'"),
        ("/v1/maps/2/path?vantage=v0&target=%00", 400, "IPv6"),
        ("/v1/maps/2/unfinished?limit=10001", 400, "limit"),
        ("/v1/maps/1/diff", 404, "no map before"),
        ("/v1/maps/2/diff?since=7", 404, "map 7"),
        ("/v1/maps/2/files/..%2F1%2Fmanifest.json", 404, "no such file"),
        ("/v1/maps/newest", 404, "Not Found"),
    ],
)
def test_mistakes_are_explained(url, route, status, message):
    response = fetch(url, route)
    assert response.status == status
    assert message in json.loads(response.body)["error"]


def test_names_are_paged_and_filtered_and_give_their_total(url):
    names = json.loads(fetch(url, "/v1/maps/latest/names?limit=1&offset=1").body)
    assert (names["prefixes"], names["prefix_count"]) == ([prefix(1)], 3)
    assert names["vantages"] == ["v0", "v1"]
    names = json.loads(fetch(url, "/v1/maps/latest/names?match=SPA").body)
    assert names == {"vantages": [], "routers": ["spare"], "prefixes": [], "prefix_count": 0}


def test_files_come_from_a_numbered_map_and_in_ranges(url, maps):
    moved = fetch(url, "/v1/maps/latest/files/links.parquet")
    assert (moved.status, moved.headers["Location"]) == (307, "/v1/maps/2/files/links.parquet")
    part = fetch(url, moved.headers["Location"], Range="bytes=4-")
    assert part.body == (maps[1] / "links.parquet").read_bytes()[4:]


def test_a_map_stays_pinned_during_a_download(serve, new_fleet, maps, tmp_path):
    fleet, copy = new_fleet(), shutil.copytree(maps[1], tmp_path / "copy")
    (copy / "links.parquet").write_bytes(bytes(64 << 20))  # more than the sockets' buffers hold
    write_manifest(copy, replace(read_manifest(copy), checksum=None))  # or it would be damage
    SavedMaps.__init__(fleet, [copy])
    with closing(HTTPConnection(serve(fleet).removeprefix("http://"))) as connection:
        connection.request("GET", "/v1/maps/2/files/links.parquet")
        response = connection.getresponse()
        assert fleet.pins == 1
        assert len(response.read()) == 64 << 20
        connection.request("GET", "/v1/maps")
        connection.getresponse().read()
        assert fleet.pins == 0


def test_only_reading_on_loopback_is_free(url, credentials):
    basic = (
        "Basic "
        + base64.b64encode(b"any:" + token_file(credentials, Scope.TRACE).read_bytes()).decode()
    )
    for wrong in "", "Bearer ", "Bearer é", "Basic %", basic:
        assert fetch(url, "/v1/traces", TRACE, Authorization=wrong).status == 401
    assert fetch(url, "/v1/maps", Host="localhost:1").status == 200
    assert fetch(url, "/v1/maps", Host="elsewhere.invalid").status == 401
    assert fetch(url, "/v1/maps", Host="elsewhere.invalid", Authorization=basic).status == 200


def test_beyond_loopback_needs_tls_and_the_token(serve, fleet, credentials, tmp_path, monkeypatch):
    with pytest.raises(InputError, match="needs credentials"):
        access.Access("0.0.0.0", None, list)
    monkeypatch.setattr(access, "is_loopback", lambda host: False)
    url = serve(fleet)
    assert url.startswith("https://")
    assert Client(url, credentials).versions() == [1, 2]
    stranger = shutil.copytree(credentials, tmp_path / "stranger")
    token_file(stranger, Scope.TRACE).write_text("guess")
    with pytest.raises(InputError, match="needs the token"):
        Client(url, stranger).versions()


def test_a_slow_question_does_not_hold_up_a_path(url, monkeypatch):
    started, release = threading.Event(), threading.Event()
    monkeypatch.setattr(routes, "diff", lambda *_: started.set() or release.wait(60))
    slow = threading.Thread(target=fetch, args=(url, "/v1/maps/2/diff"))
    slow.start()
    assert started.wait(60)
    assert Client(url).path("v0", prefix(0)).hops
    assert slow.is_alive()
    release.set()
    slow.join()


def test_a_slow_answer_is_worked_out_once(url, monkeypatch):
    asked = []
    monkeypatch.setattr(routes, "diff", lambda old, new, limit, *_: asked.append(limit) or limit)
    answers = [int(fetch(url, f"/v1/maps/2/diff?limit={limit}").body) for limit in (1, 2, 1)]
    assert (answers, asked) == ([1, 2, 1], [1, 2])


def test_a_full_queue_refuses_at_once():
    async def scenario():
        lane, release = Lane(threads=1, max_waiting=1), threading.Event()
        first = asyncio.create_task(lane.run(release.wait))
        await asyncio.sleep(0)
        with pytest.raises(HopfleetError, match="too many"):
            await lane.run(int)
        release.set()
        await first
        assert await lane.run(int) == 0

    asyncio.run(scenario())


def test_every_sample_alert_rests_on_metrics_that_are_served(url):
    rules = (Path(__file__).parents[2] / "deploy" / "alerts.yml").read_text()
    families = text_string_to_metric_families(fetch(url, "/metrics").body.decode())
    served = {sample.name for family in families for sample in family.samples}
    assert {"hopfleet_agent_deaf"} < set(re.findall(r"hopfleet_\w+", rules)) <= served


def test_metrics_parse_and_keep_names_as_text(url):
    families = text_string_to_metric_families(fetch(url, "/metrics").body.decode())
    samples = {(s.name, *s.labels.values()): s.value for f in families for s in f.samples}
    assert samples["hopfleet_map_version",] == 2
    assert samples["hopfleet_round_probes_total", "3"] == 77
    assert [samples["hopfleet_agent_deaf", name] for name in ("v0", "v1")] == [1, 0]
    assert samples["hopfleet_replica_disk_free_bytes", "c1"] == 5
    assert samples["hopfleet_agent_up", "v1"] == 0
    assert samples["hopfleet_router_replies_per_second", '<b>"core'] == 42


def test_history_spans_a_long_round_in_bounded_space(fleet):
    async def statuses():
        return [await fleet.status() for _ in range(5000)]

    recorder = Recorder()
    *earlier, last = asyncio.run(statuses())
    for status in earlier:
        recorder.record(status)
    history = recorder.history()
    assert MAX_SAMPLES / 2 <= len(history.times) <= MAX_SAMPLES
    assert history.times[0] == earlier[0].time and history.times[-1] > last.time - 50
    assert history.routers[0].replies_per_s == [42] * len(history.times)
    last.round.number += 1
    recorder.record(last)
    assert recorder.history().times == [last.time]


def test_a_users_compressed_file_is_not_sent_for_the_maps(serve, maps, tmp_path):
    copy = shutil.copytree(maps[1], tmp_path / "map")
    (copy / "manifest.json.gz").write_bytes(b"an earlier round's")
    url, header = serve(SavedMaps([copy])), {"Accept-Encoding": "gzip"}
    sent = fetch(url, "/v1/maps/2/files/manifest.json", **header).body
    assert sent == (copy / "manifest.json").read_bytes()


@pytest.mark.parametrize(
    ("name", "route"),
    [
        ("index/prefixes.arrow", "unfinished"),
        ("index/prefixes.arrow", "watched"),
        ("links.parquet", "files/links.parquet"),
    ],
)
def test_a_map_that_decays_while_it_is_served_is_refused(
    serve, maps, tmp_path, monkeypatch, name, route
):
    monkeypatch.setattr(checksums, "stamp", lambda path: ())
    url = serve(SavedMaps([copy := shutil.copytree(maps[1], tmp_path / "map")]))
    assert fetch(url, f"/v1/maps/2/{route}?limit=1").status == 200
    with (copy / name).open("r+b") as file:
        file.seek(100)
        file.write(b"rot")
    assert fetch(url, f"/v1/maps/2/{route}?limit=2").status == 503


def test_a_burst_shares_its_lookups_but_none_that_began_before_it():
    async def read():
        reads.append(number := len(reads))
        await asyncio.sleep(0.05)
        return number

    async def bursts():
        lookup = SharedLookup(read)
        first = asyncio.gather(*(lookup() for _ in range(1000)))
        while not reads:
            await asyncio.sleep(0)
        second = asyncio.gather(*(lookup() for _ in range(1000)))
        return {*await first}, {*await second}

    reads = []
    assert asyncio.run(bursts()) == ({0}, {1})


@pytest.mark.parametrize("has_leader", [True, False])
def test_a_path_says_when_it_cannot_tell_its_events(url, fleet, has_leader):
    async def refuse(query):
        raise HopfleetError("no leader")

    fleet.events = fleet.events if has_leader else refuse
    route = Client(url).path("v0", prefix(0))
    assert route.events_unknown != has_leader
    assert ("cannot tell" in "".join(since_mapped(route))) != has_leader


def test_an_unknown_pair_in_a_later_request_is_an_error_before_any_line(url, tmp_path, monkeypatch):
    monkeypatch.setattr("hopfleet.client.MAX_PATHS", 1)
    (pairs := tmp_path / "pairs.csv").write_text(
        f"vantage,prefix\nv0,{prefix(0)}\nv9,{prefix(0)}\n"
    )
    result = CliRunner().invoke(app, ["path", f"--api={url}", f"--pairs={pairs}", "--json"])
    assert result.exit_code and not result.stdout


def test_a_replica_that_nobody_asked_keeps_the_events_when_the_leader_is_lost(serve, fleet):
    async def until_caught_up(query):
        if is_lost.is_set():
            raise HopfleetError("no leader")
        is_lost.set()
        return await events(query)

    fleet.report(change(1, near=ip(2), far=ip(7)))
    events, fleet.events, is_lost = fleet.events, until_caught_up, threading.Event()
    url = serve(fleet)
    assert is_lost.wait(20)
    assert [each.id for each in Client(url).path("v0", prefix(1)).events] == [1]
