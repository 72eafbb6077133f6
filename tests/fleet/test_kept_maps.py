"""Questions about all the maps that `hopfleet map` has left in its state directory."""

import json
import subprocess

from hopfleet.client import Client
from hopfleet.maps.reader import Map
from tests.support.released import unpack

MAP = "map", "--targets=few.txt", "--vantages=vantages.csv", "--state=state", "--out=out"


def test_all_kept_maps_are_served_fetched_and_followed(site):
    prefixes = [site.network.prefix_text(number) for number in range(2)]
    (site.directory / "few.txt").write_text("\n".join(prefixes))
    (site.directory / "watch.csv").write_text(f"vantage,prefix\n*,{prefixes[1]}\n")
    (site.directory / "pfx2as").write_text("2000::\t3\t64496\n")
    assert "not a fleet's state" in site.run("serve", "--state=network", status=2)
    (unpack(site.directory / "released") / "finished").rename(site.directory / "state")
    server = site.start("serve", "--state=state", "--listen=127.0.0.1:0", stdout=subprocess.PIPE)
    client = Client(server.stdout.readline().split()[1])
    assert client.versions() == [1]

    site.run(*MAP, "--watch=watch.csv", "--origins=pfx2as")
    assert (client.versions(), client.diff().old, client.watched().count) == ([1, 2], 1, 3)
    assert client.path("v000", prefixes[1]).hops[0].interfaces[0].asn == 64496
    assert site.run("watched", "--map=out").startswith("3 watched paths")
    history = site.run("history", "--state=state", "--vantage=v000", prefixes[1], "--json")
    assert [each["version"] for each in json.loads(history)["versions"]] == [2, 1]

    copies = sorted(site.directory.glob("state/*/store/bundles/map.1.*/content/links.parquet"))
    sound = copies[0].read_bytes()
    for copy in copies[:-1]:
        copy.write_bytes(b"damaged")
    site.run("fetch", "1", "--state=state", "--out=first")
    assert Map(site.directory / "first").manifest == client.manifest(1)
    assert (site.directory / "first" / "links.parquet").read_bytes() == sound
    assert "not published" in site.run("fetch", "3", "--state=state", "--out=third", status=1)
