"""The client, when a server fails in the middle of an answer."""

import asyncio
import errno
import re
import socket
import threading
import time
from contextlib import suppress
from pathlib import Path
from socketserver import StreamRequestHandler, ThreadingTCPServer

import pytest

import hopfleet.client
from hopfleet.api.backend import SavedMaps
from hopfleet.client import Client, NotFound, Unavailable
from hopfleet.core.errors import InputError
from hopfleet.maps.reader import Map
from tests.support.maps import prefix


@pytest.fixture
def faulty(url):
    """A way to `url` that spoils the answers to the requests that hold `route`."""
    servers, over = [], threading.Event()
    host, _, port = url.removeprefix("http://").partition(":")

    def start(route, how):
        class Handler(StreamRequestHandler):
            def handle(self):
                asked = b"".join(iter(self.rfile.readline, b"\r\n")) + b"Connection: close\r\n\r\n"
                if length := re.search(rb"Content-Length: (\d+)", asked):
                    asked += self.rfile.read(int(length[1]))
                with socket.create_connection((host, port)) as far:
                    far.sendall(asked)
                    answer = far.makefile("rb").read()
                if route.encode() in asked:
                    start.spoiled += 1
                    answer = {
                        "version": answer.replace(b"Map-Version: ", b"Map-Version: x"),
                        "headers": answer[: answer.index(b"\n") + 1],
                        "unsized": answer.replace(b"Content-Length", b"Other")[:-8],
                        "busy": answer.replace(b" 200 ", b" 429 ", 1),
                    }.get(how, answer[:-5])
                with suppress(OSError):
                    self.request.sendall(answer)
                if route.encode() in asked and how == "stall":
                    over.wait()

        servers.append(server := ThreadingTCPServer(("127.0.0.1", 0), Handler))
        threading.Thread(target=server.serve_forever, args=(0.01,)).start()
        return f"127.0.0.1:{server.server_address[1]}"

    start.spoiled = 0
    yield start
    over.set()
    for server in servers:
        server.shutdown()
        server.server_close()


@pytest.mark.parametrize("how", ["close", "stall", "version", "busy"])
@pytest.mark.parametrize("route", ["/files?", "/files/links.parquet"])
def test_the_next_server_finishes_what_one_broke_off(faulty, url, maps, tmp_path, route, how):
    client = Client([faulty(route, how), url], timeout_s=5)
    for name in "first", "second":
        assert client.download(tmp_path / name) == 2
        copied, original = (each / "links.parquet" for each in (tmp_path / name, maps[1]))
        assert copied.read_bytes() == original.read_bytes()
    assert faulty.spoiled == 1


def test_a_server_that_lacks_the_map_is_passed_over(faulty, serve, new_fleet, url, tmp_path):
    broken, behind = faulty("/files/links.parquet", "close"), serve(new_fleet(1))
    with pytest.raises(Unavailable):
        Client([broken, behind]).download(tmp_path / "copy")
    assert Client([broken, behind, url]).download(tmp_path / "copy") == 2
    assert Map(tmp_path / "copy").manifest.version == 2


def test_a_full_disk_is_not_blamed_on_the_server(url, tmp_path, monkeypatch):
    monkeypatch.setattr(
        Path,
        "open",
        lambda path, *how, open=Path.open, **more: open(
            Path("/dev/full") if how == ("wb",) else path, *how, **more
        ),
    )
    with pytest.raises(OSError) as caught:
        Client(url).download(tmp_path / "copy")
    assert caught.value.errno == errno.ENOSPC


def test_a_diff_since_a_pruned_map_is_not_found(serve, maps):
    client = Client(serve(SavedMaps(maps[1:])))
    assert client.manifest().version == 2
    with pytest.raises(NotFound, match="map 1"):
        client.diff(since=1)


def test_an_older_latest_cannot_refuse_a_question(serve, new_fleet):
    ahead = new_fleet(2)
    client = Client([serve(ahead), serve(new_fleet(1))])
    client.manifest()
    ahead.failure = OSError("cut off")
    with pytest.raises(Unavailable, match="offered map 1"):
        client.path("added-in-round-2", prefix(0))


def test_missing_credentials_are_a_mistake(url, tmp_path):
    with pytest.raises(InputError, match="token"):
        Client(url, tmp_path)


@pytest.mark.parametrize("how", ["headers", "unsized"])
def test_no_cut_answer_passes_for_a_whole_one(faulty, url, how):
    pairs = [("v0", prefix(0)), ("v1", prefix(1))]
    for route, ask in (
        ("/paths", lambda client: b"".join(client.path_lines(pairs))),
        ("/paths", lambda client: client.paths(pairs)),
        ("/files/links", lambda client: client.table("links")),
    ):
        assert ask(Client([faulty(route, how), url])) == ask(Client(url))
        with pytest.raises(Unavailable):
            ask(Client(faulty(route, how)))


@pytest.mark.parametrize("scheme", ["http", "https"])
def test_a_frozen_replica_is_passed_over_within_seconds(url, scheme):
    with socket.create_server(("127.0.0.1", 0)) as frozen:
        began = time.monotonic()
        client = Client([f"{scheme}://127.0.0.1:{frozen.getsockname()[1]}", url], timeout_s=60)
        assert [client.manifest().version for _ in range(20)] == [2] * 20
        assert time.monotonic() - began < 40


def test_a_replica_that_works_on_a_long_answer_is_waited_for(serve, new_fleet, monkeypatch):
    async def slowly():
        await asyncio.sleep(2.5)
        return [7]

    monkeypatch.setattr(hopfleet.client, "SIGN_OF_LIFE_S", 2.0)
    slow, down = new_fleet(), new_fleet()
    slow.versions, down.failure = slowly, OSError("cut off")
    assert Client([serve(slow), serve(down)]).versions() == [7]


def test_an_answer_may_be_older_than_one_that_was_asked_for_later(serve, new_fleet):
    async def overtaken():
        client.newest = 2
        return await latest()

    fleet = new_fleet(1)
    latest, fleet.latest, client = fleet.latest, overtaken, Client(serve(fleet))
    assert client.manifest().version == 1
