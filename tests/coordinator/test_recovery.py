"""A record of any age, squared with a real result store in virtual time."""

import itertools
import shutil

import msgspec
import pytest
from msgspec.structs import replace

from hopfleet.control.store import MAX_SWAP_BYTES
from hopfleet.coordinator.catalogue import Catalogue, Worth, worth_keeping
from hopfleet.coordinator.config import read_config
from hopfleet.coordinator.rounds.recovery import fence_loaders, squared
from hopfleet.coordinator.state import Phase, Round, State, decode_state, encode_state
from hopfleet.mapfile.manifest import FORMAT, Manifest, Missing, write_manifest
from hopfleet.store import Fenced, NotKept, Pause
from tests.coordinator.test_config import EXAMPLE
from tests.support.maps import Sketch
from tests.support.simulated_loop import simulate
from tests.support.store import batch, numbers

CONFIG = read_config(EXAMPLE)


def manifest(version, traced=1, absent=()):
    missing = Missing({} if traced else {"no_reply": 1}, dict.fromkeys(absent, "no_probes"))
    counts = dict.fromkeys(("probes", "vantages", "targets", "links", "interfaces", "routers"), 1)
    moments = {"started": 100.0 * version, "finished": 100.0 * version + 1}
    flags = {"partial": not traced, "cancelled": False}
    return Manifest(
        format=FORMAT, version=version, traced=traced, missing=missing, **counts, **moments, **flags
    )


async def rounds(cluster, *traced, running=False):
    """A store with a map for each number of traced targets, and perhaps one more round begun."""
    store = (await cluster.start()).client()
    for number in range(1, len(traced) + 1 + running):
        await store.save_job(number, Sketch().job, epoch=1)
        if number <= len(traced):
            write_manifest(built := cluster.built("map"), manifest(number, traced[number - 1]))
            await store.seal(number)
            await store.publish(number, number, built, epoch=1)
    await store.prune(len(traced) + running, 0)
    return store


def probing(number):
    return replace(State().published(manifest(number - 1)), round=Round(number, Phase.PROBING, 0))


@pytest.mark.parametrize(
    "old", [State(), State().published(manifest(1)), probing(2), probing(2).sealed()]
)
def test_an_old_record_is_brought_up_to_the_last_good_map(cluster, old):
    async def scenario():
        return await squared(old, await rounds(cluster, 1, 1, 1, 0, running=True), CONFIG)

    state = simulate(scenario())
    assert (state.version, state.empty, state.latest_round) == (3, 4, 5)
    assert state.phase is Phase.PROBING
    assert state.revision != old.revision
    assert state.unchecked == bool(old.round)  # without a record, the leader sees to that


def test_a_record_that_is_up_to_date_stays_as_it_is(cluster):
    async def scenario():
        return await squared(probing(2), await rounds(cluster, 1, running=True), CONFIG)

    assert simulate(scenario()) == probing(2)


def test_a_record_that_outlives_the_maps_keeps_their_numbers_from_being_used_again(cluster):
    async def scenario():
        store = await rounds(cluster, 1, running=True)
        state = await squared(State().published(manifest(7)), store, CONFIG)
        assert await squared(state, store, CONFIG) == state
        return state

    state = simulate(scenario())
    assert (state.version, state.latest_round, state.phase) == (1, 7, Phase.PUBLISHED)


@pytest.mark.parametrize("last", [2, 7])
def test_nor_is_that_of_the_backups_running_round_or_once_the_record_is_lost_too(cluster, last):
    async def scenario():
        store = await rounds(cluster, 1, running=True)
        return [
            await squared(record, store, CONFIG)
            for record in (State().published(manifest(last)), State())
        ]

    for state in simulate(scenario()):
        assert (state.version, state.latest_round, state.phase) == (1, last, Phase.PUBLISHED)


@pytest.mark.parametrize("record", [State(), probing(2)])
def test_a_cancel_and_a_pause_outlast_the_control_store(cluster, record):
    async def scenario():
        store = await rounds(cluster, 1, running=True)
        await store.pause(Pause(1, 1, on=True))
        await store.cancel(2)
        cluster.crash()
        await cluster.start()
        state = await squared(record, store, CONFIG)
        assert (state.phase, state.round.cancelled, state.paused) == (Phase.SEALED, True, True)
        assert not (await squared(record, store, replace(CONFIG, run="the next"))).paused
        await store.pause(Pause(1, 2, on=False))
        assert not (await squared(state, store, CONFIG)).paused

    simulate(scenario())


def test_a_round_without_a_map_keeps_its_batches_and_is_not_taken_up_again(cluster):
    async def scenario():
        store = await rounds(cluster, 1, running=True)
        await (await store.take_over(2, 0, epoch=2)).save(batch(7))
        await store.set_aside(2)
        state = await squared(State(), store, CONFIG)
        assert (state.version, state.latest_round, state.phase) == (1, 2, Phase.PUBLISHED)
        for number in 3, 4:
            await store.save_job(number, Sketch().job, epoch=2)
        await store.prune(4, 0)
        assert numbers(await store.read(2)) == [7]
        with pytest.raises(NotKept):
            await store.read(3)

    simulate(scenario())


def test_the_record_stays_small_and_the_manifest_whole_with_every_vantage_absent(cluster):
    whole = manifest(1, absent=[f"{n:0200}" for n in range(10_000)])
    assert 100 * len(msgspec.json.encode(State().published(whole))) < MAX_SWAP_BYTES

    async def scenario():
        store = (await cluster.start()).client()
        write_manifest(built := cluster.built("map"), whole)
        await store.publish(1, 1, built, epoch=1)
        return await Catalogue(cluster.client()).manifest(1)

    assert simulate(scenario()) == whole


def test_a_record_with_any_bit_flipped_is_not_misread():
    record = encode_state(probing(2))
    assert decode_state(record) == decode_state(msgspec.json.encode(probing(2))) == probing(2)
    for at, bit in itertools.product(range(len(record)), range(8)):
        flipped = record[:at] + bytes([record[at] ^ 1 << bit]) + record[at + 1 :]
        assert decode_state(flipped) in (None, probing(2))


@pytest.mark.parametrize(
    ("maps", "kept"),
    [("GGGG", {3, 4}), ("Geeee", {1, 4, 5}), ("GGeee", {1, 2, 5}), ("GeeeG", {1, 4, 5})],
)
def test_empty_maps_neither_pile_up_nor_take_the_places_of_good_ones(cluster, maps, kept):
    worths = {n: Worth.EMPTY if kind == "e" else Worth.GOOD for n, kind in enumerate(maps, 1)}
    assert worth_keeping(worths, 2) == kept

    async def scenario():
        store = await rounds(cluster, *(int(kind == "G") for kind in maps))
        await Catalogue(store).prune(len(maps), keep_maps=2)
        assert await Catalogue(store).latest() == maps.rindex("G") + 1
        return await cluster.client().versions(len(maps))

    assert simulate(scenario()) == sorted(kept)


@pytest.mark.parametrize(
    ("maps", "kept"),
    [
        ("GGccc", [1, 2, 5]),
        ("Gccc", [1, 4]),
        ("ccc", [2, 3]),
        ("GcGcG", [3, 5]),
        ("GGcee", [1, 2, 3, 5]),
    ],
)
def test_a_cancelled_map_that_traced_nothing_is_the_latest_but_ousts_no_other(cluster, maps, kept):
    async def scenario():
        store = (await cluster.start()).client()
        for number, kind in enumerate(maps, 1):
            made = manifest(number, int(kind == "G"))
            if kind == "c":
                made = replace(made, cancelled=True, missing=Missing({"cancelled": 1}))
            write_manifest(built := cluster.built("map"), made)
            await store.publish(number, number, built, epoch=1)
            await Catalogue(store).prune(number, keep_maps=2)
        assert await Catalogue(store).latest() == len(maps.rstrip("e"))
        return await cluster.client().versions(len(maps))

    assert simulate(scenario()) == kept


def test_maps_that_are_held_back_neither_oust_the_latest_nor_pass_for_it(cluster):
    async def scenario():
        store = await rounds(cluster, 1)
        for number in 2, 3, 4:
            made = replace(manifest(number), held_back="2 of the 3 vantages")
            write_manifest(built := cluster.built("map"), made)
            await store.publish(number, number, built, epoch=1)
            await Catalogue(store).prune(number, keep_maps=2)
            assert await Catalogue(store).latest() == 1
        return await cluster.client().versions(4)

    assert simulate(scenario()) == [1, 3, 4]


@pytest.mark.parametrize(
    ("maps", "kept"), [("GCC", [1, 3]), ("GGC", [2, 3]), ("GCG", [1, 3]), ("CCC", [2, 3])]
)
def test_cancelled_maps_never_oust_the_last_whole_one_before_the_latest(cluster, maps, kept):
    async def scenario():
        store = (await cluster.start()).client()
        for number, kind in enumerate(maps, 1):
            made = replace(manifest(number), cancelled=kind == "C")
            write_manifest(built := cluster.built("map"), made)
            await store.publish(number, number, built, epoch=1)
            await Catalogue(store).prune(number, keep_maps=2)
        return await cluster.client().versions(len(maps))

    assert simulate(scenario()) == kept


def test_a_backup_that_lacks_its_newest_map_gives_the_one_before(cluster):
    async def scenario():
        store = await rounds(cluster, 1, 1)
        cluster.crash()
        for folder in cluster.root.glob("*/bundles/map.2.*"):
            shutil.rmtree(folder)
        await cluster.start()
        return await squared(State(), store, CONFIG)

    state = simulate(scenario())
    assert (state.version, state.latest_round, state.phase) == (1, 2, Phase.PUBLISHED)


def test_a_restored_fleet_keeps_clear_of_the_epochs_that_followed_its_backup(cluster):
    async def scenario():
        store = await rounds(cluster, 1, running=True)
        state = await squared(State(), store, CONFIG)
        assert (epoch := (await store.highest()).epoch) > 1_000
        await squared(state, store, CONFIG)
        assert (await store.highest()).epoch == epoch

    simulate(scenario())


def test_a_deposed_leaders_loader_begins_no_round(cluster):
    async def scenario():
        store = await rounds(cluster, 1)
        await fence_loaders(store, epoch=2)
        with pytest.raises(Fenced):
            await cluster.client().save_job(2, Sketch().job, epoch=1)
        assert (await store.highest()).round == 1
        await store.save_job(2, Sketch().job, epoch=2)

    simulate(scenario())


def test_a_pause_that_an_earlier_releases_leader_took_is_not_lifted(cluster):
    async def scenario():
        store = await rounds(cluster, 1, running=True)
        await store.pause(Pause(1, 2, on=False))
        return await squared(replace(probing(2), paused=True), store, CONFIG)

    assert simulate(scenario()).paused


@pytest.mark.parametrize("cancelled", [False, True])
def test_a_round_that_only_a_restored_record_has_sealed_goes_on(cluster, cancelled):
    async def scenario():
        record = replace(probing(2).sealed(cancelled=cancelled), unchecked=True)
        return await squared(record, await rounds(cluster, 1, running=True), CONFIG)

    assert simulate(scenario()).phase is (Phase.SEALED if cancelled else Phase.PROBING)


def test_a_cancelled_map_that_an_earlier_release_made_the_latest_stays_so(cluster):
    async def scenario():
        store = await rounds(cluster, 1)
        write_manifest(built := cluster.built("map"), replace(manifest(2, 0), cancelled=True))
        await store.publish(2, 2, built, epoch=1)
        return await Catalogue(store).latest(), (await squared(State(), store, CONFIG)).version

    assert simulate(scenario()) == (2, 2)


def test_a_number_that_only_the_record_has_given_up_outlasts_it(cluster):
    async def scenario():
        store = await rounds(cluster, 1)
        await squared(State().published(manifest(1)).without(7), store, CONFIG)
        return await squared(State(), store, CONFIG)

    assert simulate(scenario()).next_round == 8
