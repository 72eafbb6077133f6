"""Replacing the map in a directory, with a crash at every step."""

from itertools import count
from pathlib import Path
from unittest import mock

import pytest

from hopfleet.core.errors import InputError
from hopfleet.fleet.delivery import deliver
from hopfleet.maps.reader import Map
from tests.fleet.test_delivery import contents, write
from tests.support.maps import Sketch


@pytest.fixture
def maps(tmp_path):
    sketch = Sketch()
    for version in 1, 2:
        sketch.route(0, version, [1, 2, 2 + version])
        sketch.build(tmp_path / str(version), version)
    return tmp_path / "1", tmp_path / "2"


def test_a_replacement_that_was_cut_short_shows_no_mixed_map_and_is_finished(maps, tmp_path):
    replace = Path.replace
    for steps in count():
        out, left = tmp_path / f"out-{steps}", iter(range(steps))
        write(out / "notes.txt")
        deliver(maps[0], out)
        crashing = lambda *paths: (next(left), replace(*paths))  # noqa: B023, E731
        try:
            with mock.patch.object(Path, "replace", crashing):
                deliver(maps[1], out)
            break
        except StopIteration:
            assert not (out / "manifest.json").exists() or Map(out).manifest.version == 1
        deliver(maps[1], out)
        assert contents(out) == contents(maps[1]) | {"notes.txt": b"the user's own"}
    assert steps > len(contents(maps[1]))


def test_an_older_map_never_replaces_a_newer(maps, tmp_path):
    deliver(maps[1], out := tmp_path / "out")
    with pytest.raises(InputError, match="another map 2"):
        deliver(maps[0], out)
    assert contents(out) == contents(maps[1])


def test_a_map_does_not_inherit_the_mark_of_a_pruned_one(maps, tmp_path):
    deliver(maps[0], out := tmp_path / "out")
    (out / "hops.pruned").touch()
    deliver(maps[1], out)
    assert contents(out) == contents(maps[1])
