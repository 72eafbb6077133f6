"""A replica whose file lists other replicas than the fleet's is refused, in virtual time."""

import asyncio
import shutil
from contextlib import closing

import pytest

from hopfleet.coordinator.config import read_config
from hopfleet.coordinator.roster import Basis, Roster, admit, store_list
from hopfleet.core.errors import InputError
from hopfleet.net import Server
from tests.support.network import Switch
from tests.support.simulated_loop import simulate

RUNS, WAITS, REFUSED = "runs", "waits", "refused"


@pytest.fixture
def start(tmp_path):
    """Start machines together, each with the list given, and say how they fare.

    Machine `b` runs the second replica of its list, and so on.
    """

    def config_of(machine, names):
        text = f'credentials = "k"\ndata = "{machine}"\n[job]\ntargets = "t"\nvantages = "v"\n'
        for name, host in zip(names, "abcdefg", strict=False):
            text += f'[[replica]]\nname = "{name}"\nhost = "{host}"\n'
        (path := tmp_path / f"{machine}.toml").write_text(text)
        return read_config(path)

    async def scenario(lists):
        switch, fates = Switch(0.01), dict.fromkeys(lists, WAITS)

        async def run(machine, names):
            config, network = config_of(machine, names), switch.network(machine)
            name = names["abcdefg".index(machine)]
            try:
                await admit(config, name, network)
            except InputError:
                fates[machine] = REFUSED
                return
            fates[machine] = RUNS
            store_list(config, name)
            with closing(Server(network)) as server:
                (roster := Roster(config, name, network, Basis.ADMITTED)).mount(server)
                await server.listen(config.replica(name).address)
                await asyncio.gather(roster.run(), asyncio.Event().wait())

        tasks = [asyncio.create_task(run(*each)) for each in lists.items()]
        ended, running = await asyncio.wait(tasks, timeout=20)
        for task in ended:
            task.result()
        for task in running:
            task.cancel()
        return list(fates.values())

    return lambda **lists: simulate(scenario(lists))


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
