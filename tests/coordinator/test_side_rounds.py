"""What a side round takes of the inputs, and what it leaves alone."""

import dataclasses

import pytest
from msgspec.structs import replace

from hopfleet.builder.build import build
from hopfleet.coordinator.catalogue import Worth, worth_keeping
from hopfleet.coordinator.inputs import side_jobs
from hopfleet.coordinator.inputs.loading import revised
from hopfleet.coordinator.state import Round, State, decode_state, encode_state
from hopfleet.core.errors import InputError
from hopfleet.core.job import Focus, Origins, Schedule, Settings
from hopfleet.core.prefix_table import prefix_keys
from hopfleet.inputs import load_job, parse_pairs
from hopfleet.mapfile.manifest import write_manifest
from hopfleet.maps import render
from hopfleet.maps.changes.scope import Only
from hopfleet.maps.diff import diff, pair_changes
from hopfleet.maps.explain import detailed_route
from hopfleet.maps.reader import Map
from tests.support.maps import Sketch


def test_it_shifts_no_schedule_and_hides_no_outage(tmp_path):
    empty = replace(Sketch().build(tmp_path, version=2).manifest, started=1000.0)
    state = State().published(replace(empty, version=1, traced=1)).published(empty)
    focus, schedule = Focus((64500,)), Schedule(600, 2)
    for number in 3, 4:
        state = state.begun(Round.of(number, Settings(started=1500.0, side=focus)))
        assert decode_state(encode_state(state)).next_start(schedule) == 1600
        side = replace(empty, version=number, started=1500.0, traced=1).as_side(focus)
        state = state.sealed().published(side)
        assert (state.version, state.side, state.next_start(schedule)) == (1, number, 1600)
        assert state.outage == "round 2 traced nothing, so map 1 stays the latest"
        assert state.has_made(2) and not state.has_made(number)
    assert state.begun(Round.of(5, Settings(started=1600.0))).next_start(schedule) == 2200


def test_side_maps_oust_only_each_other():
    worths = dict.fromkeys([1, 4, 5, 6], Worth.SIDE) | dict.fromkeys([2, 3], Worth.GOOD)
    assert worth_keeping(worths, 2) == {2, 3, 5, 6}


def test_a_routing_table_chooses_the_targets_once_for_the_round():
    job = Sketch(prefixes=3, vantages=3, asns=[7, 0, 0]).job
    key = prefix_keys(job.targets.network, job.targets.length)[2:].tobytes()
    job = dataclasses.replace(
        job,
        settings=Settings(side=Focus((7,), (job.vantages[2].name,))),
        origins=Origins(key, (7).to_bytes(4)),
        watched=((0, 2), (2, 1), (2, 2)),
    )
    for each in job, revised(job, dataclasses.replace(job, origins=Origins())):
        mapped = side_jobs.narrowed(side_jobs.seated(each)).as_mapped()
        assert (mapped.targets.address == job.targets.address[[0, 2]]).all()
        assert (mapped.vantages, mapped.watched) == (job.vantages[2:], ((0, 1),))


def test_it_answers_for_no_other_origins_prefix_within_its_own(tmp_path):
    rows = "3fff::/24,7 3fff:2::/32,8 3fff:2:1::/48,7 3fff:2:2::/48,8 3fff:100::/32,8"
    (targets := tmp_path / "targets.csv").write_text("\n".join(["prefix,asn", *rows.split()]))
    (vantages := tmp_path / "vantages.csv").write_text("name,address\noslo,2001:db8::1\n")
    job = load_job(targets, vantages, None, None, Settings(side=(focus := Focus((7,)))))
    build(job, [], tmp_path / "1", 1, 0, 0)
    made = build(side_jobs.narrowed(job), [], tmp_path / "2", 2, 0, 0)
    write_manifest(tmp_path / "2", made.as_side(focus))
    whole, side = Map(tmp_path / "1"), Map(tmp_path / "2")
    for address, prefix in ("3fff:1::1", "3fff::/24"), ("3fff:2:1::1", "3fff:2:1::/48"):
        assert (route := detailed_route(side, "oslo", address)).prefix == prefix
        assert "a side map with only AS7" in [*render.detailed_route(route, False)][-1]
    for other in "3fff:2::1", "3fff:2:2::/48", "3fff:100::1":
        with pytest.raises(InputError, match="map 2 is a side map of AS7"):
            detailed_route(side, "oslo", other)
        with pytest.raises(InputError, match="side map 2 has no target"):
            diff(whole, side, only=Only(target=other))
        (answer,) = pair_changes(whole, side, parse_pairs([("oslo", other)]))
        assert answer.prefix != "3fff::/24" and answer.changes == ["unconfirmed"]
