"""A deployed fleet's data and backups, as the fourth and fifth releases wrote them, open whole."""

import json
import shutil
from contextlib import ExitStack

import pytest
from typer.testing import CliRunner

from hopfleet.cli import app
from hopfleet.core.errors import HopfleetError
from hopfleet.lab.emulator import Network
from hopfleet.net.tokens import TOKEN_VARIABLE
from hopfleet.store.backups import survey, write_contents
from tests.fleet.conftest import Site
from tests.fleet.test_upgrade import known_part, records
from tests.support.deployment import CONFIG, Deployment
from tests.support.released import unpack
from tests.support.rounds import assert_receipts_are_in


@pytest.fixture
def site(tmp_path, request):
    with ExitStack() as stack:
        yield Site(tmp_path, stack, Network.load(unpack(tmp_path, request.param) / "network"))


@pytest.mark.parametrize(
    ("site", "source", "options"),
    [
        ("fourth", "data", []),
        ("fourth", "backup", []),
        ("deployed-fifth", "backup", ["--lost=a"]),  # its port differs
    ],
    indirect=["site"],
)
def test_its_map_events_tokens_and_saved_results_are_kept(site, source, options, monkeypatch):
    root, answers = site.directory, site.directory / "answers"
    fleet = Deployment(site, "a", "embedded", every_hours=0)
    if source == "backup":
        fleet.stop()
        shutil.rmtree(root / "data", ignore_errors=True)
        site.run("restore", "backup", CONFIG, "--name=a", *options)
        fleet.start()
        fleet.confirm("--from=a")
    assert fleet.until_up().paused
    for name in "access", "events":
        old = records((answers / f"{name}.json").read_text())
        assert old and known_part(records(site.run(name, "--json", CONFIG)), old) == old
    links = site.run("export", CONFIG, "--format=csv", "--out=-")
    assert links == (answers / "links.csv").read_text()

    tokens = json.loads((answers / "tokens.json").read_text())
    cancel = "round", "cancel", f"--api={fleet.apis['a']}", "--credentials=credentials"
    monkeypatch.setenv(TOKEN_VARIABLE, tokens["gone"])
    assert "needs a token" in site.run(*cancel, status=None)
    monkeypatch.setenv(TOKEN_VARIABLE, tokens["noc"])
    site.run(*cancel)
    fleet.until(lambda status: status.version == 2)
    fleet.client.download(root / "out")
    assert_receipts_are_in(site, root / "out")


def test_the_check_passes_its_backup_but_not_one_of_a_fleet_that_had_lost_a_map(tmp_path):
    check = ["restore", str(backup := unpack(tmp_path, "fourth") / "backup"), "--check"]
    assert "is sound, and has map 1" in CliRunner().invoke(app, check).output
    shutil.rmtree(next((store := backup / "replica" / "store").glob("bundles/map.*")))
    write_contents(store, survey(store))
    with pytest.raises(HopfleetError, match=r"would not restore whole.*but not map 1"):
        CliRunner().invoke(app, check, catch_exceptions=False)
