"""Maps of earlier releases lack some of the index's tables."""

import numpy as np
import pytest

from hopfleet.maps.paths import routes
from hopfleet.maps.reader import Map
from tests.support.released import unpack


@pytest.mark.parametrize("release", ["first", "second"])
def test_every_pair_has_a_path(tmp_path, release):
    map_ = Map(unpack(tmp_path, release) / "map")
    pairs = np.indices((map_.manifest.vantages, map_.manifest.targets)).reshape(2, -1)
    assert len(list(routes(map_, *pairs))) == pairs.shape[1]
