"""What a side round takes of the inputs, and what it leaves alone."""

import dataclasses

from msgspec.structs import replace

from hopfleet.coordinator.catalogue import Worth, worth_keeping
from hopfleet.coordinator.inputs import side_jobs
from hopfleet.coordinator.inputs.loading import revised
from hopfleet.coordinator.state import Round, State, decode_state, encode_state
from hopfleet.core.job import Focus, Origins, Schedule, Settings
from hopfleet.core.prefix_table import prefix_keys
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
