import json
import socket
import subprocess
import sys

import pytest

from hopfleet.client import Client, NotFound, Unavailable
from hopfleet.core.errors import InputError
from hopfleet.maps.explain import detailed_route
from hopfleet.maps.reader import Map
from tests.support.maps import ip, prefix

HOPFLEET = [sys.executable, "-c", "from hopfleet.cli import main; main()"]


def test_every_question(url, maps):
    client = Client(url)
    assert client.versions() == [1, 2]
    assert client.manifest() == Map(maps[1]).manifest
    assert client.status().round.number == 3
    route = detailed_route(Map(maps[0]), "v0", prefix(1), True)
    assert client.path("v0", "2001:db8:2::9", explain=True, version=1) == route
    assert [link.near.address for link in client.neighbourhood(ip(8)).incoming] == [ip(7)]
    assert client.through_router('<b>"core').vantage_count == 2
    assert [share.name for share in client.through_link(ip(2), ip(7)).prefixes] == [prefix(1)]
    assert ip(7) in [link.far.address for link in client.diff().appeared.links]
    assert [target.prefix for target in client.unfinished().targets] == [prefix(2)]
    assert [router.name for router in client.unseen()] == ["spare"]
    assert [client.diff(target=prefix(n)).pairs_rerouted for n in (0, 1)] == [0, 1]
    assert [client.diff(vantage=name).pairs_rerouted for name in ("v0", "v1")] == [1, 0]
    assert [each.change for each in client.history("v0", prefix(1)).versions] == [
        "rerouted",
        "first",
    ]
    assert [each.version for each in client.history("v0", prefix(1), version=1).versions] == [1]
    assert client.watched().count == 0
    with pytest.raises(NotFound):
        client.manifest(3)
    with pytest.raises(InputError, match="no vantage"):
        client.path("nobody", prefix(0))


def test_an_older_latest_is_never_accepted(serve, new_fleet):
    ahead, behind = new_fleet(2), new_fleet(1)
    client = Client([serve(ahead), serve(behind)])
    assert client.manifest().version == 2
    ahead.failure = OSError("cut off")
    for ask in client.manifest, client.unseen:
        with pytest.raises(Unavailable, match="offered map 1 as the latest, after map 2"):
            ask()
    assert client.manifest(1).version == 1
    behind.published = 0
    with pytest.raises(Unavailable):
        client.manifest()
    behind.published = 2
    assert client.manifest().version == 2


def test_a_dead_replica_is_passed_over(url):
    with socket.socket() as closed:
        closed.bind(("127.0.0.1", 0))
        assert Client([f"127.0.0.1:{closed.getsockname()[1]}", url]).versions() == [1, 2]


def test_a_download_is_the_same_map(url, maps, tmp_path):
    def contents(root):
        return {p.relative_to(root): p.read_bytes() for p in root.rglob("*") if p.is_file()}

    assert Client(url).download(tmp_path / "copy") == 2
    assert contents(tmp_path / "copy") == contents(maps[1])
    assert [path.name for path in tmp_path.iterdir()] == ["copy"]


def test_the_fetch_command(url, tmp_path):
    said = subprocess.check_output([*HOPFLEET, "fetch", "1", "--api", url, "--out", tmp_path / "a"])
    assert (said.startswith(b"Map 1 is in"), Map(tmp_path / "a").manifest.version) == (True, 1)
    again = subprocess.run([*HOPFLEET, "fetch", "--api", url, "--out", tmp_path / "a"])
    assert (again.returncode, Map(tmp_path / "a").manifest.version) == (2, 1)


def test_the_trace_command(url, credentials):
    command = [*HOPFLEET, "trace", "2001:DB8:1::1", "--api", url, "--credentials", credentials]
    traced = subprocess.run([*command, "--vantage", "v0"], capture_output=True, text=True)
    assert [" ".join(line.split()) for line in traced.stdout.splitlines()] == [
        "v0 to 2001:db8:1::1",
        f"1 {ip(1)} 1.5 ms (mapped 1.1)",
        "2 *",
        "3 2001:db8:1::1 AS64500 9.0 ms reached (port unreachable)",
        f"ending: reached, last hop {ip(1)}",
        "basis: single (only one vantage is known to end at the last hop)",
        "beside map 2's path to 2001:db8:1::/48: with another end",
        "from map 2, which is partial: 1 of 3 targets is unfinished (1 no_result); "
        "1 of 2 vantages lacks paths (1 no_probes)",
    ]
    refused = subprocess.run([*command, "--vantage", "v9"], capture_output=True, text=True)
    assert (refused.returncode, refused.stderr) == (2, "hopfleet: no agent v9\n")
    several = [*command, "--vantage=v0", "--vantage=v9", "--vantage=v0"]
    mixed = subprocess.run(several, capture_output=True, text=True)
    assert (mixed.returncode, mixed.stdout, mixed.stderr) == (2, 2 * traced.stdout, refused.stderr)


@pytest.mark.parametrize("target", ["ff02::1", "fe80::1", "::1", "::ffff:192.0.2.1"])
def test_a_live_trace_needs_a_routable_target(url, credentials, target):
    with pytest.raises(InputError, match="no path leads to it"):
        Client(url, credentials).trace("v0", target)


def test_the_trace_command_finds_the_api_in_a_config(url, credentials, tmp_path):
    config = tmp_path / "fleet.toml"
    config.write_text(
        f'''credentials = "{credentials}"
        data = "data"
        job = {{ targets = "targets.csv", vantages = "vantages.csv" }}
        replica = [{{ name = "c1", host = "127.0.0.1", api = "{url.removeprefix("http://")}" }}]
        '''
    )
    command = [*HOPFLEET, "trace", "2001:db8:1::1", "--vantage", "v0", "--config", config, "--json"]
    first = json.loads(subprocess.check_output(command))["hops"][0]
    assert (first["address"], first["outcome"]) == (ip(1), "time_exceeded")


def test_the_serve_command(maps):
    command = [*HOPFLEET, "serve", "--map", maps[1], "--map", maps[0], "--listen", "127.0.0.1:0"]
    with subprocess.Popen(command, stdout=subprocess.PIPE, text=True) as server:
        try:
            client = Client(server.stdout.readline().split()[1])
            assert (client.diff().old, client.manifest().version) == (1, 2)
            with pytest.raises(NotFound, match="saved map"):
                client.status()
        finally:
            server.terminate()


def test_a_live_trace_that_arrives_says_reached(url, credentials):
    assert Client(url, credentials).trace("v0", "2001:db8:1::1").hops[-1].outcome == "reached"
