"""The watch list and the routing table, from their files to a map."""

import pytest

from hopfleet.coordinator.config import JobFiles
from hopfleet.coordinator.inputs.loading import revised
from hopfleet.core.errors import InputError
from hopfleet.inputs import watch
from hopfleet.maps.explain import detailed_route
from hopfleet.maps.queries import questions
from hopfleet.store.jobs import read_job, write_job
from tests.support.maps import Sketch

FILES = {
    "targets": "prefix,asn\n2001:db8:2::/48,64502\n2001:db8::/32,64500\n2001:db8:1::/48,64501\n",
    "vantages": "name,address\nv0,2001:db8::1\nv1,2001:db8::2\n",
}


@pytest.fixture
def load(tmp_path):
    def load(**files):
        for name, text in (FILES | files).items():
            (tmp_path / name).write_text(text)
        return JobFiles(**{name: tmp_path / name for name in FILES | files}).load()

    return load


def test_a_watched_row_means_the_longest_target_that_covers_it(load, tmp_path):
    job = load(
        watch="Prefix;Vantage\r\n2001:db8:2::53;*\r\n2001:db8:9::/48;v1\r\n2001:db8:2::/48;v0"
    )
    assert job.watched == ((0, 2), (1, 0), (1, 2))
    write_job(job, tmp_path / "job")
    assert read_job(tmp_path / "job").watched == job.watched


@pytest.mark.parametrize(
    ("row", "cause"),
    [
        ("v2,2001:db8:1::/48", "no vantage is named 'v2'"),
        ("*,2001:db8::/31", "more than 2 pairs"),
        ("*,2001:db8:2::/48", "more than 2 pairs"),
    ],
)
def test_a_pair_that_cannot_be_watched_is_refused_with_its_line(load, monkeypatch, row, cause):
    monkeypatch.setattr(watch, "MAX_WATCHED", 2)
    with pytest.raises(InputError, match=f"watch, line 3: {cause}"):
        load(watch=f"vantage,prefix\nv0,2001:db8:1::/48\n{row}\n")


def test_a_prefix_that_no_target_covers_is_reported_as_withdrawn(load, tmp_path):
    write_job(load(watch="vantage,prefix\nv0,2001:db8:1::/48\n*,3fff:9::/32\n"), tmp_path / "job")
    sketch = Sketch()
    sketch.job = revised(read_job(tmp_path / "job"), load())
    sketch.route(0, 1, [1, 2])
    map_ = sketch.build(tmp_path / "map")
    answer = questions.watched(map_)
    assert [(each.vantage, each.prefix, each.ending == "withdrawn") for each in answer.paths] == [
        ("v0", "3fff:9::/32", True),
        ("v1", "3fff:9::/32", True),
        ("v0", "2001:db8:1::/48", False),
    ]
    assert answer.count == 3 and answer.in_doubt >= 2
    assert [questions.watched(map_, 1, n).paths for n in range(3)] == [[p] for p in answer.paths]
    assert [questions.watched(map_, match=text).count for text in ("3FFF", "v1")] == [2, 1]


def test_a_reload_keeps_the_watch_list_with_the_targets_that_it_numbers(load):
    rows = "vantage,prefix\nv0,2001:db8:2::/48\n"
    job = load(watch=rows)
    assert revised(job, load(watch=rows, targets="2001:db8:2::/48\n")).watched == ((0, 2),)


def test_hops_get_their_as_from_the_routing_table_and_else_from_the_targets(load, tmp_path):
    routes = "3fff:1::\t48\t65001\n3fff::\t20\t65000\n::\t0\t65009\n2001:db8:2::\t64\t65002\n"
    write_job(load(origins=routes), tmp_path / "job")
    sketch = Sketch()
    sketch.job = read_job(tmp_path / "job")
    hops = ["3fff:1::1", "3fff:2::1", "2001:db9::1", "2001:db8:2::7", "2001:db8:1::7"]
    sketch.route(0, 1, hops)
    route = detailed_route(sketch.build(tmp_path / "map"), "v0", "2001:db8:1::1")
    assert [hop.interfaces[0].asn for hop in route.hops] == [65001, 65000, None, 65002, 64501]


def test_a_routing_table_without_origins_is_refused(load):
    with pytest.raises(InputError, match="no IPv6 prefix has an origin AS"):
        load(origins="2001:db8::/32\n")
