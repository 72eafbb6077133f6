"""`reload --from` can put a copy in force that nobody has edited since the backup."""

from contextlib import suppress

import pytest
from msgspec.structs import replace

from hopfleet.core.errors import InputError
from tests.support.loaders import Loaders

BLOCKED = "3fff:f::/32"
LIFTS = {
    "block": ("blocklist.txt", BLOCKED, "3fff:e::/32"),
    "router": ("routers.csv", "2001:db8:c::2", "2001:db8:c::3"),
    "share": ("fleet.toml", "share = 0.5", "share = 0.8"),
}


@pytest.fixture
def fleet(tmp_path, monkeypatch):
    (fleet := Loaders(tmp_path, monkeypatch)).start()
    return fleet


@pytest.mark.parametrize("lift", LIFTS)
def test_a_lift_that_it_may_have_undone_holds_up_a_restored_fleet(fleet, lift):
    strict = fleet.job
    fleet.edit("a", *LIFTS[lift])
    fleet.reload()
    backup = fleet.backup()
    fleet.reload("b")
    fleet.restore(backup)
    with pytest.raises(InputError, match=r"on a, b differ in .*confirm --from NAME"):
        fleet.confirm()
    fleet.confirm("b")
    for part in "blocklist", "inventory", "settings":
        assert getattr(fleet.job, part) == getattr(strict, part)


def test_so_does_a_block_that_was_passed_over_before_the_backup(fleet):
    fleet.block("b", "3fff:1::/32")
    fleet.reload("a")
    backup = fleet.backup()
    fleet.reload("b")
    fleet.restore(backup)
    with pytest.raises(InputError, match="differ in blocklist"):
        fleet.confirm()


def test_the_lift_can_be_confirmed_and_outlasts_a_restart(fleet):
    fleet.edit("a", *LIFTS["block"])
    fleet.reload()
    fleet.restore(fleet.backup())
    fleet.confirm("a")
    fleet.state = replace(fleet.state, unchecked=True)
    fleet.resume()
    fleet.start()
    assert not fleet.blocks(BLOCKED)


@pytest.mark.parametrize("lift", LIFTS)
def test_files_that_are_alike_but_looser_than_the_backup_must_be_named(fleet, lift):
    fleet.restore(fleet.backup())
    fleet.edit("abc", *LIFTS[lift])
    with pytest.raises(InputError, match=r"the files would .*confirm --from a"):
        fleet.confirm()
    assert fleet.confirm("a").notes[0].startswith("This will")


def test_disks_that_went_back_unseen_keep_the_block_too(fleet):
    fleet.edit("a", *LIFTS["block"])
    fleet.reload()
    assert not fleet.agent_blocks(BLOCKED)
    jobs, state = fleet.backup()
    fleet.reload("b")
    fleet.jobs.saved, fleet.state = jobs, replace(state, unchecked=True)
    with suppress(InputError):
        fleet.resume()
    assert fleet.agent_blocks(BLOCKED)


def test_refused_starts_store_a_followers_files_only_once(fleet):
    fleet.edit("b", *LIFTS["block"])
    for _ in range(3):
        with pytest.raises(InputError):
            fleet.start()
    staged = (sorted(each.iterdir()) for each in (fleet.root / "jobs").iterdir())
    assert len({tuple(file.read_bytes() for file in each) for each in staged}) == 2


def test_advice_to_reload_says_what_that_would_lift(fleet):
    fleet.edit("a", *LIFTS["block"])
    with pytest.raises(InputError, match=f"round reload.*unblock {BLOCKED}"):
        fleet.start()
    fleet.reload()
    fleet.edit("b", "targets.txt", "1", "2")
    with pytest.raises(InputError, match=r"--from b.*unblock 3fff:e::/32"):
        fleet.start()
