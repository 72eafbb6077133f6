"""The link into 31 took the place of that into 30 in mid-round, so no path ever had both."""

import pytest

from tests.maps.test_branches import infer, measure, one_router
from tests.support.maps import Sketch, path_of


@pytest.mark.parametrize("spine", [[32, 50], [40, 51]], ids=["on its spine", "in a lent diamond"])
def test_a_tree_is_not_lent_a_link_that_came_or_went(tmp_path, spine):
    sketch = Sketch()
    one_router(sketch, 30, 31, 32)
    one_router(sketch, 50, 51)
    for tree, link in (0, 30), (2, 31):
        measure(sketch, tree, [1, 2, 32, 50, 6], [1, 2, link, 50, 6], [1, 2, 40, 51, 6])
        sketch.add("displaced", link)
    infer(sketch, 1, [11, 2, *spine, 6, 7])
    sketch.join(2, 1, [11, 2])
    map_ = sketch.build(tmp_path)
    assert set(path_of(map_, 1, 1).split()[2].split("|")) == {"32", "40"}
    assert set(path_of(map_, 1, 2).split()[2].split("|")) == {"31", "32", "40"}
