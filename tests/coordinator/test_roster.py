"""A replica whose file lists other replicas than the fleet's is refused, in virtual time."""

import asyncio
import os
import shutil
from contextlib import closing, suppress
from itertools import product
from types import SimpleNamespace

import pytest

from hopfleet.coordinator.config import read_config
from hopfleet.coordinator.replica import _Replica
from hopfleet.coordinator.replicas import founding
from hopfleet.coordinator.replicas.greetings import Basis
from hopfleet.coordinator.replicas.roster import Roster, admit
from hopfleet.coordinator.replicas.stored_set import read_homes, store_list, store_newcomers
from hopfleet.coordinator.state import State, encode_state
from hopfleet.core.errors import InputError
from hopfleet.fleet import upkeep
from hopfleet.net import Server
from hopfleet.net.authority import make_credentials
from hopfleet.store.disk import Disk, mark_restored
from hopfleet.store.marks import Descent, Marks
from tests.support.network import Switch
from tests.support.simulated_loop import simulate

RUNS, WAITS, REFUSED, STOPS = "runs", "waits", "refused", "stops"


@pytest.fixture
def admitted():
    """The configuration that each machine was last started with."""
    return {}


@pytest.fixture
def start(tmp_path, admitted):
    """Start machines together, each with the list given, and say how they fare.

    Machine `b` runs the second replica of its list, and so on. Machine `n` is another for the
    third, and the `moved` ones have it in their files. The `late` start after the others, and
    the `cut_off` hear nobody at first. Unless `init` is false, the empty ones may found a fleet.
    """

    def config_of(machine, names, moved):
        text = f'credentials = "k"\ndata = "{machine}"\n[job]\ntargets = "t"\nvantages = "v"\n'
        hosts = "abndefg" if machine in f"n{moved}" else "abcdefg"
        for name, host in zip(names, hosts, strict=False):
            text += f'[[replica]]\nname = "{name}"\nhost = "{host}"\n'
        (path := tmp_path / f"{machine}.toml").write_text(text)
        return read_config(path), names[hosts.index(machine)]

    async def scenario(moved="", late="", cut_off="", init=True, **lists):
        switch, fates = Switch(0.01), dict.fromkeys(lists, WAITS)
        switch.isolated.update(cut_off)
        asyncio.get_running_loop().call_later(10, switch.heal)

        async def run(machine, names):
            (config, name), network = config_of(machine, names, moved), switch.network(machine)
            await asyncio.sleep(5 * (machine in late))
            if init:
                with suppress(InputError):
                    founding.grant(config, name)
            try:
                config = await admit(config, name, network)
            except InputError:
                fates[machine] = REFUSED
                return
            fates[machine], admitted[machine] = RUNS, config
            store_list(config, name)
            founding.use_up(config, name)
            with closing(Server(network)) as server:
                (roster := Roster(config, name, network, Basis.ADMITTED)).mount(server)
                await server.listen(config.replica(name).address)
                async with asyncio.TaskGroup() as group:
                    greeting = group.create_task(roster.run())
                    await roster.until_dismissed(lambda: None)
                    greeting.cancel()
            fates[machine] = STOPS

        tasks = [asyncio.create_task(run(*each)) for each in lists.items()]
        ended, running = await asyncio.wait(tasks, timeout=20)
        for task in ended:
            task.result()
        for task in running:
            task.cancel()
        return list(fates.values())

    return lambda **lists: simulate(scenario(**lists))


@pytest.fixture
def founded(start):
    assert start(a="abc", b="abc", c="abc") == [RUNS] * 3


def test_a_new_fleet_needs_every_file_to_agree(start):
    assert start(a="abc", b="abc") == [WAITS] * 2
    assert start(a="abc", b="abc", c="abcde") == [WAITS] * 3


@pytest.mark.parametrize("names", ["abcde", "a", "xbc", "abx", "acb", "bac"])
@pytest.mark.parametrize("disk", ["kept", "empty", "damaged"])
def test_another_list_is_refused_and_leaves_no_trace(start, founded, tmp_path, names, disk):
    if disk == "kept":
        assert start(a=names) == [REFUSED]
    elif disk == "empty":
        shutil.rmtree(tmp_path / "a")
    else:
        stored = tmp_path / "a/a/replicas"
        stored.write_bytes(stored.read_bytes().replace(b"a b c", " ".join(names).encode()))
    assert start(a=names, b="abc") == [REFUSED, RUNS]
    assert start(a="abc", b="abc") == [RUNS] * 2


def test_newcomers_that_are_a_majority_of_their_own_list_never_run(start, founded):
    newcomers = dict.fromkeys("defg", "abcdefg")
    assert start(**newcomers) == [WAITS] * 4
    assert start(a="abc", **newcomers) == [RUNS] + [REFUSED] * 4


def test_a_majority_of_stores_without_a_list_goes_on_but_not_under_new_names(start, tmp_path):
    for name in "abc":
        (tmp_path / name / name / "store").mkdir(parents=True)
    assert start(a="xyz", b="xyz", c="xyz") == [REFUSED] * 3
    assert start(a="abcde", d="abcde", e="abcde") == [WAITS] * 3
    assert start(a="a", b="abc", c="abc") == [REFUSED, RUNS, RUNS]


def test_the_old_machine_of_a_replaced_replica_does_not_run_beside_it(start, founded):
    fleet = dict.fromkeys("abn", "abc")
    assert start(**fleet) == [RUNS] * 3
    for moved in "", "a", "ab":
        assert start(moved=moved, late="c", **fleet, c="abc") == [RUNS] * 3 + [REFUSED]
        assert start(moved=moved, cut_off="c", **fleet, c="abc") == [RUNS] * 3 + [STOPS]
    assert start(moved="ab", late="c", a="abc", b="abc", c="abc") == [RUNS, RUNS, REFUSED]


def test_nor_does_it_keep_the_name_that_it_took_with_an_empty_disk(start, founded, tmp_path):
    fleet = dict.fromkeys("abn", "abc")
    assert start(moved="ab", **fleet) == [RUNS] * 3
    shutil.rmtree(tmp_path / "c")
    assert start(moved="ab", late="n", **fleet, c="abc") == [RUNS] * 3 + [STOPS]


def test_nor_does_it_lock_out_one_that_is_restored(start, founded, tmp_path):
    for machine, name in "aa", "bb", "nc", "cc":
        if machine != "c":
            shutil.rmtree(tmp_path / machine, ignore_errors=True)
        store = tmp_path / machine / name / "store"
        asyncio.run(Disk(store).remember(Marks(names=frozenset({1}), is_named=True)))
        if machine != "c":
            mark_restored(store)
    assert start(moved="ab", late="n", **dict.fromkeys("abnc", "abc"))[:3] == [RUNS] * 3


def test_a_replacement_that_no_other_file_lists_can_be_gone_back_on(start, founded):
    assert start(a="abc", b="abc", n="abc") == [RUNS] * 3
    assert start(late="c", a="abc", b="abc", c="abc") == [RUNS] * 3
    assert start(late="n", a="abc", b="abc", n="abc") == [RUNS, RUNS, REFUSED]


@pytest.mark.parametrize(("before", "after"), [("abcde", "abc"), ("abc", "a"), ("abcdefg", "abc")])
def test_a_replica_that_a_restore_has_removed_does_not_run(start, tmp_path, before, after):
    def name_stores(machines, name):
        for each in machines:
            disk = Disk(tmp_path / each / each / "store")
            for is_named in False, True:
                asyncio.run(disk.remember(Marks(names=frozenset({name}), is_named=is_named)))

    assert start(**dict.fromkeys(before, before)) == [RUNS] * len(before)
    name_stores(before, 1)
    for each in after:
        (tmp_path / each / each / "replicas").unlink()
        mark_restored(tmp_path / each / each / "store")
    lists, fleet = dict.fromkeys(after, after) | {before[-1]: before}, [RUNS] * len(after)
    assert start(late=after, **lists) == [*fleet, STOPS]
    name_stores(after, 2)
    for how, fate in ("late", REFUSED), ("cut_off", STOPS):
        (tmp_path / before[-1] / before[-1] / "retired").unlink()
        assert start(**{how: before[-1]}, **lists) == [*fleet, fate]
    (tmp_path / before[-1] / before[-1] / "retired").unlink()
    removed = dict.fromkeys(before[len(after) :], before)  # perhaps a majority of their list
    assert start(late=after, **lists | removed) == fleet + [STOPS] * len(removed)
    assert start(**removed) == [REFUSED] * len(removed)


def name_generation(tmp_path, machines, name):
    """Each is a machine and its replica's name, such as "nc"."""
    for (machine, replica), is_named in product(machines, (False, True)):
        disk = Disk(tmp_path / machine / replica / "store")
        asyncio.run(disk.remember(Marks(names=frozenset({name}), is_named=is_named, founded=name)))


def restore_generation(tmp_path, machines, name):
    """From a backup of a fleet that has run on the machines a, b and c."""
    for machine, replica in machines:
        shutil.rmtree(tmp_path / machine, ignore_errors=True)
        name_generation(tmp_path, [machine + replica], name)
        disk = Disk(store := tmp_path / machine / replica / "store")
        addresses = frozenset(f"{each} {each}:7400" for each in "abc")
        asyncio.run(disk.remember(Marks(addresses=addresses)))
        mark_restored(store)


@pytest.mark.parametrize("backup", [2, 1])
def test_removed_replicas_retire_whichever_backup_is_restored(start, tmp_path, backup):
    restore_generation(tmp_path, ["aa", "bb", "cc"], 1)
    assert start(a="abc", b="abc", c="abc") == [RUNS] * 3
    name_generation(tmp_path, ["aa", "bb", "cc"], 2)
    restore_generation(tmp_path, ["aa"], backup)
    assert start(late="a", a="a", b="abc", c="abc") == [RUNS, STOPS, STOPS]


def test_so_do_they_after_a_restore_from_a_copy_of_a_store(start, tmp_path):
    assert start(**dict.fromkeys("abcde", "abcde")) == [RUNS] * 5
    name_generation(tmp_path, ["dd"], 1)
    for each in "abc":
        shutil.rmtree(tmp_path / each)
        shutil.copytree(tmp_path / "d/d/store", tmp_path / each / each / "store")
    assert start(late="a", a="abc", d="abcde", init=False) == [WAITS, RUNS]
    assert start(late="abc", init=False, **dict.fromkeys("abc", "abc"), d="abcde") == [RUNS] * 3 + [
        STOPS
    ]


def test_a_machine_from_an_earlier_restore_retires_nobody(start, tmp_path):
    restore_generation(tmp_path, ["aa", "bb", "cc"], 1)
    assert start(a="a") == [RUNS]
    name_generation(tmp_path, ["aa"], 2)
    assert start(b="abc", c="abc") == [RUNS] * 2
    name_generation(tmp_path, ["bb", "cc"], 3)
    assert start(a="a", b="abc", c="abc")[1:] == [RUNS] * 2


def test_a_replaced_machine_with_an_empty_disk_stays_out_after_a_restore(start, founded, tmp_path):
    fleet = dict.fromkeys("abn", "abc")
    start(moved="ab", **fleet)
    restore_generation(tmp_path, ["aa", "bb", "nc"], 1)
    start(moved="ab", **fleet)
    name_generation(tmp_path, ["aa", "bb", "nc"], 2)
    shutil.rmtree(tmp_path / "c")
    assert start(moved="ab", late="n", **fleet, c="abc")[:3] == [RUNS] * 3


def test_but_only_its_own_earlier_addresses_make_a_machine_a_stray(start, tmp_path):
    restore_generation(tmp_path, ["aa", "bb", "nc"], 1)
    start(moved="ab", **dict.fromkeys("abn", "abc"))
    assert read_homes(read_config(tmp_path / "n.toml"), "c")["c"].earlier == ("c:7400",)


@pytest.mark.parametrize("disk", ["kept", "empty"])
def test_a_replica_learns_which_credentials_have_leaked(start, founded, tmp_path, admitted, disk):
    if disk == "empty":
        shutil.rmtree(tmp_path / "c")
    for name in "ab":
        asyncio.run(Disk(tmp_path / name / name / "store").remember(Marks(leaked=frozenset("x"))))
    assert start(late="c", a="abc", b="abc", c="abc") == [RUNS] * 3
    assert admitted["c"].leaked == {"x"}


def test_removed_replicas_do_not_run_while_they_are_cut_off(start, founded, tmp_path):
    name_generation(tmp_path, ["aa", "bb", "cc"], 1)
    for name in "bc":
        upkeep.retire(read_config(tmp_path / f"{name}.toml"), name)
    assert start(b="abc", c="abc") == [REFUSED] * 2


def test_a_copy_that_is_put_in_place_by_hand_leaves_no_replica_out(start, tmp_path):
    name_generation(tmp_path, ["aa"], 1)
    members = frozenset(f"{each} {each}:7400" for each in "abc")
    asyncio.run(Disk(tmp_path / "a/a/store").remember(Marks(members=members)))
    assert start(a="a", init=False) == [REFUSED]


def test_one_that_founded_a_fleet_alone_stops_when_the_others_return(start, founded, tmp_path):
    shutil.rmtree(tmp_path / "a")
    assert start(late="bc", a="a", b="abc", c="abc") == [STOPS, RUNS, RUNS]


def test_nor_does_it_run_while_they_are_down(start, founded, tmp_path):
    shutil.rmtree(tmp_path / "a")
    assert start(a="a", init=False) == [WAITS]


@pytest.mark.parametrize("names", ["a", "abc"])
def test_new_credentials_found_one_fleet(start, tmp_path, names):
    for fate in RUNS, WAITS:
        make_credentials(tmp_path / "k")
        assert start(init=False, **dict.fromkeys(names, names)) == [fate] * len(names)
        for name in names:
            shutil.rmtree(tmp_path / name, ignore_errors=True)


def test_so_does_a_copy_of_them_if_there_are_several_replicas(start, tmp_path):
    make_credentials(tmp_path / "original")
    shutil.copytree(tmp_path / "original", tmp_path / "k")
    assert start(init=False, **dict.fromkeys("abc", "abc")) == [RUNS] * 3


@pytest.mark.parametrize("flaw", ["copied", "old", "read-only"])
def test_but_none_if_their_right_may_have_been_used_or_cannot_be(
    start, tmp_path, monkeypatch, flaw
):
    make_credentials(keys := tmp_path / "k")
    if flaw == "copied":
        shutil.copytree(keys.rename(tmp_path / "original"), keys)
    elif flaw == "old":
        os.utime(keys / "founding", (0, 0))
    else:
        monkeypatch.setattr(os, "access", lambda *_: False)
    assert start(a="a", init=False) == [WAITS]


@pytest.mark.parametrize(
    ("written_by", "leads"),
    [
        (Descent(), True),
        (Descent((5,), (1,), 5), True),
        (Descent((4,), (1,), 4), True),
        (Descent((9,), (8,), 9), True),
        (Descent((6,), (1, 5), 6), False),
        (Descent((6,), (1,), 6), False),
    ],
    ids=["the first", "its own", "an earlier", "another fleet", "its heir", "a later"],
)
def test_a_removed_replica_does_not_lead_in_the_new_control_store(written_by, leads):
    ours = Marks(names=frozenset({5}), is_named=True, former=frozenset({1}), founded=5)
    record = encode_state(State(descent=written_by))
    replica = SimpleNamespace(
        _view=SimpleNamespace(mirror=SimpleNamespace(get=lambda _: asyncio.sleep(0, record))),
        _roster=SimpleNamespace(own=SimpleNamespace(generation=ours)),
    )
    assert simulate(_Replica._is_record_ours(replica)) == leads


@pytest.mark.parametrize("names", ["a", "abc"])
def test_a_lone_replica_that_turns_to_etcd_in_a_growth_starts_as_one_of_three(
    start, admitted, tmp_path, names
):
    assert start(a="a") == [RUNS]
    assert start(a="abc", b="abc") == [REFUSED, WAITS]
    store_newcomers(admitted["a"], "a", read_config(tmp_path / "b.toml").replicas)
    assert start(a=names, b="abc", c="abc") == [RUNS] * 3
    assert admitted["a"].names == tuple("abc")


@pytest.mark.parametrize("was_shrunk", [False, True])
def test_a_disk_from_before_a_growth_from_one_does_not_run_alone(
    start, founded, tmp_path, was_shrunk
):
    """Those that 0.4.0's restore removed have the same generation too, but no claim."""
    name_generation(tmp_path, ["aa", "bb", "cc"], 1)
    shutil.rmtree(tmp_path / "a")
    assert start(a="a") == [RUNS]
    name_generation(tmp_path, ["aa"], 1)
    incarnations = dict.fromkeys(range(3 if was_shrunk else 1), 9)
    asyncio.run(Disk(tmp_path / "a/a/store").remember(Marks(incarnations=incarnations)))
    assert start(late="a", a="a", b="abc")[0] == (RUNS if was_shrunk else REFUSED)
    assert start(cut_off="a", a="a", b="abc", c="abc")[0] == (RUNS if was_shrunk else STOPS)


@pytest.mark.parametrize(("generation", "fate"), [(2, REFUSED), (4, RUNS)])
def test_a_lone_restored_disk_gives_way_only_to_a_later_restore(start, tmp_path, generation, fate):
    restore_generation(tmp_path, ["aa"], 1)
    assert start(a="a") == [RUNS]
    name_generation(tmp_path, ["aa"], generation)
    restore_generation(tmp_path, ["bb", "cc"], 1)
    assert start(b="abc", c="abc") == [RUNS] * 2
    name_generation(tmp_path, ["bb", "cc"], 3)
    assert start(late="a", a="a", b="abc", c="abc")[0] == fate
