"""An event is pinned only on the paths that it may have touched."""

import pytest
from msgspec.structs import replace

from hopfleet.core.events import Example, Kind, Witness
from hopfleet.events.touching import touched_pairs, with_events
from hopfleet.maps.explain import detailed_route
from tests.support.events import change
from tests.support.maps import Sketch, ip, prefix

EXAMPLE = Example("v0", prefix(0), "2001:db8:1::1", (), ())


def mapped(directory, asns):
    """Prefixes 0 and 1 share a tree. All enter the loopback 400, but 2 and 3 by another link."""
    sketch = Sketch(4, vantages=1, inventory={"k1": [200], "k2": [300]}, asns=asns)
    sketch.route(0, 0, [100, 200, 400, 500])
    sketch.route(0, 2, [100, 300, 400, 600])
    for member in 1, 3:
        sketch.add("members", member, member - 1)
    return sketch.build(directory)


def touched(map_, event):
    """By `path`. `trace --event` must draw from those."""
    routes = (with_events(map_, detailed_route(map_, "v0", prefix(n)), [event]) for n in range(4))
    found = [n for n, route in enumerate(routes) if route.events]
    drawn = {each.prefix for each in touched_pairs(map_, event, 20)}
    assert drawn and drawn <= {*map(prefix, found)}
    return found


@pytest.mark.parametrize("asn", [None, 7])
@pytest.mark.parametrize("near", [None, ip(200)])
def test_an_outage_of_one_site_spares_the_other(tmp_path, asn, near):
    event = change(1, kind=Kind.UNREACHABLE, asn=asn, near=near, prefixes=2, example=EXAMPLE)
    assert touched(mapped(tmp_path, asn and [asn] * 4), event) == [0, 1]


def test_an_outage_of_more_than_was_measured_may_touch_all_of_its_as(tmp_path):
    event = change(1, kind=Kind.UNREACHABLE, asn=7, prefixes=3, example=EXAMPLE)
    assert touched(mapped(tmp_path, [7, 7, 7, 8]), event) == [0, 1, 2]


def test_a_failed_link_into_a_loopback_spares_its_other_links(tmp_path):
    event = change(1, near=ip(200), far=ip(400), example=EXAMPLE)
    assert touched(mapped(tmp_path, None), event) == [0, 1]


def test_a_reroute_touches_vantages_that_enter_its_router_by_another_interface(tmp_path):
    sketch = Sketch(1, vantages=2)
    sketch.route(0, 0, [100, 200, 400, 500])
    sketch.join(0, 1, [110, 210, 400])
    sketch.probe(1, 0, [110, 210, 400])
    sketch.link([110, 210, 400])
    sketch.add("identities", 210, 200)
    sketch.add("hosts", 200, 200)
    event = change(1, kind=Kind.REROUTED, near=ip(200), far=ip(600), prefixes=1, example=EXAMPLE)
    map_ = sketch.build(tmp_path)
    assert with_events(map_, detailed_route(map_, "v1", prefix(0)), [event]).events


def test_an_outage_at_several_edges_may_touch_further_ones(tmp_path):
    sketch = Sketch(5, vantages=1, asns=[7] * 5)
    for tree in 0, 2, 4:
        sketch.route(0, tree, [100, 200, 500 + 10 * tree])
    for member in 1, 3:
        sketch.add("members", member, member - 1)
    witnesses = (Witness("v0", "2001:db8:3::1", 0, 3, ip(520), prefix=prefix(2)),)
    event = change(
        1, kind=Kind.UNREACHABLE, asn=7, prefixes=3, example=EXAMPLE, witnesses=witnesses
    )
    map_ = sketch.build(tmp_path)
    assert with_events(map_, detailed_route(map_, "v0", prefix(4)), [event]).events


@pytest.mark.parametrize(("lost", "is_listed"), [(2, False), (3, True)])
def test_an_outage_spares_other_vantages_if_it_names_all_of_its_own(tmp_path, lost, is_listed):
    (sketch := Sketch(1, vantages=4, asns=[7])).route(0, 0, [100, 200, 500])
    sketch.join(0, 2, [120, 200])
    witnesses = (Witness("v1", "2001:db8:1::1", 0, 3, ip(500), prefix=prefix(0)),)
    event = change(1, kind=Kind.UNREACHABLE, asn=7, example=EXAMPLE, witnesses=witnesses)
    map_, event = sketch.build(tmp_path), replace(event, vantages=lost, of_vantages=4)
    route = with_events(map_, detailed_route(map_, "v2", prefix(0)), [event])
    assert bool(route.events) == is_listed
