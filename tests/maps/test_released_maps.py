"""Maps of earlier releases lack some of the index's tables."""

from dataclasses import fields
from typing import get_type_hints

import numpy as np
import pytest

from hopfleet.mapfile.index import Index
from hopfleet.maps.paths import routes
from hopfleet.maps.reader import Map
from tests.support.released import unpack


@pytest.mark.parametrize("release", ["first", "second"])
def test_every_pair_has_a_path(tmp_path, release):
    map_ = Map(unpack(tmp_path, release) / "map")
    pairs = np.indices((map_.manifest.vantages, map_.manifest.targets)).reshape(2, -1)
    assert len(list(routes(map_, *pairs))) == pairs.shape[1]


# The columns of each table that the last release knows.
WIDTHS = {
    1: "misses dead_ends arrivals entrances arcs bundles cuts unused wavering",
    2: "faces merges stand_ins shortcuts identities nodes forks leads exits company responders "
    "traces watched delays",
    3: "siblings aliases bases owners",
    4: "onward links steps",
    5: "addresses approaches crossings replies refusals",
    8: "passages watched_ends",
    12: "prefixes",
}


def test_the_last_release_can_open_a_new_map():
    tables = get_type_hints(Index)
    for width, names in WIDTHS.items():
        assert not [name for name in names.split() if len(fields(tables[name])) != width]
