"""The longer list of a growth, while replicas are replaced."""

import asyncio

import pytest
from msgspec.structs import replace

from hopfleet.coordinator.config import read_config
from hopfleet.coordinator.replicas.greetings import Basis, own_greeting
from hopfleet.coordinator.replicas.growth import Growth
from hopfleet.coordinator.replicas.roster import Roster
from hopfleet.coordinator.replicas.stored_set import store_newcomers
from hopfleet.net import Refused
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


@pytest.fixture
def three(tmp_path):
    text = 'credentials = "k"\ndata = "data"\n[job]\ntargets = "t"\nvantages = "v"\n'
    text += "".join(f'[[replica]]\nname = "{name}"\nhost = "{name}"\n' for name in "abc")
    (path := tmp_path / "fleet.toml").write_text(text)
    return read_config(path)


@pytest.mark.parametrize("control", ["embedded", "etcd"])
def test_newcomers_with_another_control_store_are_not_accepted(three, control):
    async def accepted():
        lone = replace(three, control="embedded", replicas=three.replicas[:1])
        growth = Growth(lone, roster := Roster(lone, "a", None, Basis.ADMITTED))
        growth._invite(three.replicas, None)
        for name in "bc":
            greeting = own_greeting(replace(three, control=control), name, Basis.NOTHING)
            roster._hear(replace(greeting, has_copy=True))
        if control == "etcd":
            with pytest.raises(Refused, match="`control` is embedded on a, but etcd on b"):
                growth._invite(three.replicas, None)
        return growth._due()

    assert simulate(accepted()) == (three.replicas if control == "embedded" else ())


def test_accepted_newcomers_count_whatever_the_control_store_has_become(three):
    async def accepted():
        store_newcomers(lone := replace(three, replicas=three.replicas[:1]), "a", three.replicas)
        return Growth(lone, Roster(lone, "a", None, Basis.ADMITTED)).accepted

    assert simulate(accepted()) == three.replicas
