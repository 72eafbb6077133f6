"""The longer list of a growth, while replicas are replaced."""

import asyncio

import pytest

from hopfleet.coordinator.config import read_config
from hopfleet.coordinator.greetings import Basis, own_greeting
from hopfleet.coordinator.growth import Growth
from hopfleet.coordinator.roster import Roster
from hopfleet.coordinator.stored_set import store_newcomers
from tests.support.simulated_loop import simulate


@pytest.mark.parametrize(("moved", "hosts"), [("a", "nbc"), ("c", "abn"), ("e", "abcdn")])
def test_it_follows_any_replica_to_a_new_host(tmp_path, moved, hosts):
    def config_of(hosts):
        text = 'credentials = "k"\ndata = "data"\n[job]\ntargets = "t"\nvantages = "v"\n'
        for name, host in zip("abcde", hosts, strict=False):
            text += f'[[replica]]\nname = "{name}"\nhost = "{host}"\n'
        (path := tmp_path / "fleet.toml").write_text(text)
        return read_config(path)

    async def counted():
        store_newcomers(own := config_of(hosts[:3]), "a", config_of("abcde").replicas)
        roster, lists = Roster(own, "a", None, Basis.ADMITTED), []
        roster._hear(own_greeting(config_of(hosts), moved, Basis.ADMITTED))
        accepting = asyncio.create_task(Growth(own, roster).accept(lists.append))
        await asyncio.sleep(1)
        accepting.cancel()
        return lists[-1]

    assert simulate(counted()) == config_of(hosts + "abcde"[len(hosts) :]).addresses
