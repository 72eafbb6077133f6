"""Every question takes a listed unique-local address for an interface of its router."""

import pyarrow.parquet as pq
import pytest

from hopfleet.maps.changes.scope import Only
from hopfleet.maps.diff import diff
from hopfleet.maps.explain import detailed_route
from hopfleet.maps.queries import traffic
from hopfleet.maps.queries.export.graphs import graphml
from hopfleet.maps.queries.questions import neighbourhood, unseen
from hopfleet.maps.reader import Map
from tests.support.maps import Sketch, ip, prefix

LOCAL = "fd00::7"


@pytest.mark.parametrize("lazy", [False, True])
@pytest.mark.parametrize("others", [[50], [], ["fd00::6"]], ids=["loopback", "alone", "local"])
def test_a_router_that_answers_from_its_listed_unique_local_address(tmp_path, others, lazy):
    sketch = Sketch(2, vantages=1, inventory={"spare": ["fd00::1"], "inner": [*others, LOCAL]})
    sketch.route(0, 0, [1, LOCAL, 3, 4])
    sketch.route(0, 1, [1, "fd00::9", 5, 6])
    map_ = Map(sketch.build(tmp_path).directory, lazy=lazy)

    for name in "inner", LOCAL, *map(ip, others):
        router = neighbourhood(map_, name)
        assert (router.name, router.replies) == ("inner", 1)
        assert [each.address for each in router.interfaces] == [LOCAL]
        assert traffic.through_router(map_, name).pairs == 1
        assert diff(map_, map_, only=Only(router=name)).pairs_compared == 1
    assert traffic.through_link(map_, "inner", ip(3)).pairs == 1
    assert traffic.through_link(map_, ip(1), "inner").pairs == 1
    assert detailed_route(map_, "v0", prefix(0)).hops[1].interfaces[0].name == "inner"
    assert ">inner<" in "".join(graphml(map_))
    assert [each.name for each in unseen(map_)] == ["spare"]
    assert neighbourhood(map_, "fd00::9").name is None
    rows = pq.read_table(tmp_path / "interfaces.parquet").to_pylist()
    assert [row["address"] for row in rows if row["router"] == "inner"] == [LOCAL]
