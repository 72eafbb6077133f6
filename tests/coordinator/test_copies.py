"""Which replica's files count. A letter stands for a copy's fingerprint, and a dash for none."""

import shutil

import pytest

from hopfleet.coordinator.config import read_config
from hopfleet.coordinator.copies import edited, fingerprint
from hopfleet.core.errors import InputError
from hopfleet.core.job import Schedule, Standing
from tests.coordinator.test_config import EXAMPLE


def copies(letters):
    """Of the replicas a, b and c. One with a question mark did not answer."""
    return {name: c.strip("-") for name, c in zip("abc", letters, strict=True) if c != "?"}


def choose(seen, now, asked):
    standing = Standing("X", Schedule(0, 2), copies(seen)) if seen else None
    return "".join(edited(standing, copies(now), 3, asked=asked))


@pytest.mark.parametrize(
    ("seen", "now", "asked", "sources"),
    [
        (None, "XXX", False, "abc"),
        (None, "-X-", False, "b"),
        ("XXX", "XYX", True, "b"),
        ("XXX", "Y?Y", False, "ac"),
        ("XWW", "?WW", False, ""),  # the edited replica is down, and the others are behind
        ("XWW", "XXW", True, ""),
        ("XWW", "WWW", False, "a"),  # the edit was taken back
        ("XWW", "-YY", False, "bc"),
        ("XXX", "X-X", False, ""),  # a replica was replaced, and has no files
    ],
)
def test_only_an_edit_replaces_the_inputs_in_force(seen, now, asked, sources):
    assert choose(seen, now, asked) == sources


@pytest.mark.parametrize(
    ("seen", "now", "asked", "cause"),
    [
        (None, "XYX", False, "a, b, c differ"),
        ("XXX", "YZX", True, "a, b differ"),
        ("XWW", "XYW", True, "b were out of date"),
        ("XWW", "?YY", False, "b, c were out of date"),
        ("XXX", "XWX", False, "round reload"),  # perhaps a machine restored with old files
    ],
)
def test_an_edit_that_may_undo_another_is_refused(seen, now, asked, cause):
    with pytest.raises(InputError, match=cause):
        choose(seen, now, asked)


def test_a_fingerprint_follows_contents_and_settings_but_not_places(tmp_path):
    (here := tmp_path / "here").mkdir()
    shutil.copy(EXAMPLE, here)
    assert not fingerprint(read_config(here / "fleet.toml"))
    (here / "blocklist.txt").write_text("2001:db8::/32")
    there = shutil.copytree(here, tmp_path / "there")
    original = fingerprint(read_config(here / "fleet.toml"))
    assert fingerprint(read_config(there / "fleet.toml")) == original
    (there / "blocklist.txt").write_text("2001:db9::/32")
    (here / "fleet.toml").write_text(EXAMPLE.read_text().replace("keep_maps = 28", "keep_maps = 2"))
    assert (
        len({original, *(fingerprint(read_config(d / "fleet.toml")) for d in (here, there))}) == 3
    )
