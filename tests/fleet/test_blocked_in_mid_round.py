import pyarrow.parquet as pq

from hopfleet.client import Client
from hopfleet.mapfile.manifest import read_manifest
from hopfleet.net import free_addresses
from tests.fleet.test_map import MAP, SLOW


def test_targets_that_a_reload_blocks_are_published_as_blocked(site):
    targets, blocklist = site.directory / "targets.csv", site.directory / "blocked.txt"
    header, *rows = targets.read_text().splitlines()[:5]
    targets.write_text("\n".join([header, *rows]))
    blocklist.touch()
    (api,) = free_addresses(1)
    fleet = site.start(*MAP, *SLOW, "--replicas=1", "--blocklist=blocked.txt", f"--api={api}")
    site.eventually(lambda: (round := Client(api).status().round) and round.probes)
    blocklist.write_text("::/0")
    site.run("round", "reload", "--state=state")
    assert fleet.wait() == 0
    reasons = pq.read_table(site.directory / "out" / "destinations.parquet")["reason"]
    assert reasons.to_pylist() == ["blocked"] * len(rows)
    assert not read_manifest(site.directory / "out").partial
