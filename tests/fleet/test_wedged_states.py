"""Fleets that an earlier release left stuck go on. See tests/data/README.md."""

import shutil

import pytest

from tests.support.deployment import Deployment
from tests.support.released import DATA


@pytest.mark.parametrize(("name", "latest"), [("unbuildable", 2), ("absent", 1)])
def test_the_next_round_starts_after_the_upgrade(site, name, latest):
    shutil.unpack_archive(DATA / "wedged-states.tar.xz", site.directory)
    (site.directory / name).rename(site.directory / "data")
    fleet = Deployment(site, "a", "embedded", every_hours=0)
    fleet.until(lambda status: (status.version, status.round) == (latest, None))
    assert fleet.client.manifest(1).traced == 2
    assert fleet.client.manifest().cancelled == (name == "unbuildable")
    assert len(fleet.client.manifest(1).missing.vantages) == (400 if name == "absent" else 0)
    fleet.round("start")
    assert f"Map {latest + 1} is published" in fleet.round("cancel", "--wait")
