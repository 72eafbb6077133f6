"""Where roles go, when they move, and what a worker may not do."""

import asyncio
from collections import Counter
from itertools import permutations

import pytest
from hypothesis import given
from hypothesis import strategies as st

from hopfleet.control.role_lease import ERA_KEY, claim, holder_key, wait_for_vacancy
from hopfleet.coordinator.machines import FIRST_REST_S, Machine, Speedometer, shares
from hopfleet.coordinator.proxy import ProxiedStore, mount_proxy
from hopfleet.coordinator.replicas.placement import REPLICAS, Host, misplaced, preferences
from hopfleet.coordinator.replicas.steadiness import FIRST_TRIAL_S, FORGIVEN_S, Steadiness
from hopfleet.coordinator.state import KEEPER, KEEPERS, LEADER, STATE_KEY, Duty
from hopfleet.net import Client, Denied, Role, Server
from hopfleet.store.marks import JOB, MAP, Log, Marks, Segment, Term
from hopfleet.store.protocol import APPEND, MERGE, Record
from tests.coordinator.test_lease_renewal import Control
from tests.support.network import Switch
from tests.support.simulated_loop import simulate

HOME = Host(REPLICAS, 4)


def dealt(shards, hosts):
    return {role: order[0] for role, order in preferences(Duty(1, shards).roles, {}, hosts).items()}


def test_workers_fill_by_their_room_and_replicas_take_only_what_is_left():
    hosts = [HOME, Host("x", 4), Host("y", 8)]
    assert Counter(dealt(8, hosts).values()) == {"x": 3, "y": 7}  # each with a keeper
    assert Counter(dealt(11, hosts).values())[REPLICAS] == 3


def test_late_in_its_work_a_shard_moves_only_off_a_slow_machine():
    hosted, late = {"shard-0": "x", "shard-1": "x"}, {"shard-0": 0.8, "shard-1": 1.0}
    assert not misplaced(hosted, [HOME, Host("x", 4), Host("y", 4)], late)
    assert misplaced(hosted, [HOME, Host("x", 4, speed=0.3)], late) == ["shard-0"]


def test_no_shard_moves_only_for_an_emptier_machine_wherever_the_keepers_go():
    hosts = [HOME, *(Host(name, 8) for name in "vwxyz")]
    hosted = dealt(16, hosts)
    early = {role: 0.1 for role in hosted if role not in KEEPERS}
    for places in permutations("vwxyz", 2):
        assert not misplaced(hosted | dict(zip(KEEPERS, places, strict=True)), hosts, early)
    assert not misplaced(hosted, [*hosts, Host("back", 8)], early)


def test_a_full_machine_gives_up_the_shard_that_the_round_waits_for_least():
    progress = {"shard-0": 0.0, "shard-1": 0.4, "shard-2": 0.2}
    hosted, hosts = dict.fromkeys(progress, "x"), [HOME, Host("x", 2), Host("y", 8)]
    assert misplaced(hosted, hosts, progress)[0] == "shard-1"
    assert not misplaced(hosted | {"shard-1": "y"}, hosts, progress)


SPEEDS, MACHINES = st.sampled_from([1, 1, 0.5, 0.1]), st.sampled_from(["", "", "m", "n"])


@given(st.lists(st.tuples(st.integers(1, 16), SPEEDS, MACHINES, st.booleans())), st.randoms())
def test_moves_end_and_none_returns_a_role_to_where_it_was(machines, random):
    hosts = [HOME, *(Host(f"w{n}", *each) for n, each in enumerate(machines))]
    hosted = {role: random.choice(hosts).name for role in Duty(1, 12).roles}
    for _ in range(3 * len(hosted)):
        if not (roles := misplaced(hosted, hosts, dict.fromkeys(hosted, 0.0))):
            return
        before = hosted.pop(roles[0])
        hosted[roles[0]] = preferences(roles[:1], hosted, hosts)[roles[0]][0]
        assert hosted[roles[0]] != before
    pytest.fail("roles keep moving")


def test_the_two_keepers_are_never_on_one_worker():
    hosted = dealt(5, hosts := [HOME, Host("x", 64)])
    assert {hosted[role] for role in KEEPERS} == {"x", REPLICAS}
    assert not misplaced(hosted, hosts, dict.fromkeys(hosted, 0.0))


def test_nor_on_two_workers_of_one_machine():
    hosts = [HOME, Host("x", 16, machine="big"), Host("y", 16, machine="big"), Host("z", 2)]
    hosted = dealt(8, hosts)
    assert {hosted[role] for role in KEEPERS} == {"x", "z"}
    assert not misplaced(hosted, hosts, dict.fromkeys(hosted, 0.0))


@pytest.mark.parametrize("workers", [1, 2])
def test_one_machine_does_not_get_all_of_a_large_rounds_shards(workers):
    hosts = [Host(REPLICAS, 6), *(Host(f"w{n}", 64, machine="big") for n in range(workers))]
    hosted = dealt(12, hosts)
    assert sum(at == REPLICAS for role, at in hosted.items() if role not in KEEPERS) == 3
    assert not misplaced(hosted, hosts, dict.fromkeys(hosted, 0.0))


def test_but_no_shard_gives_up_a_core_for_that():
    hosted = dealt(12, [Host(REPLICAS, 2), Host("x", 64)])
    assert {at for role, at in hosted.items() if role not in KEEPERS} == {"x"}


def test_an_unsteady_worker_keeps_its_roles_and_gets_no_more():
    hosts = [Host(REPLICAS, 1), Host("x", 8, is_open=False)]
    hosted = {"shard-0": "x", "shard-1": REPLICAS, "shard-2": REPLICAS}
    assert not misplaced(hosted, hosts, dict.fromkeys(hosted, 0.0))
    assert preferences(["shard-0"], hosted, hosts) == {"shard-0": [REPLICAS]}


@pytest.mark.parametrize("restarts", [False, True])
def test_a_worker_that_fails_every_minute_is_soon_given_no_work_until_that_ends(restarts):
    steadiness, takeovers, has_work = Steadiness(), 0, False
    for now in range(3600):
        is_failing = now % 60 >= (59 if restarts else 55)
        takeovers += is_failing and has_work
        has_work = steadiness.is_steady(now) and not is_failing
        steadiness.look(restarts or not is_failing, (now + 1) // 60 * restarts, has_work, now)
    assert 3 <= takeovers <= 5
    assert steadiness.is_steady(3600 + 4 * FIRST_TRIAL_S)


def test_rare_failures_and_single_missed_answers_are_not_held_against_a_worker():
    steadiness = Steadiness()
    for now in range(int(10 * FORGIVEN_S)):
        steadiness.look(now % 7 > 0 and now % (FORGIVEN_S + 60) > 5, 0, True, now)
        assert steadiness.is_steady(now)


def test_workers_on_one_machine_offer_its_cores_and_memory_once():
    whole, quarter = Machine(32, 120, 1, 32, 1), Machine(8, 120, 2, 32, 2)
    assert set(shares([whole] * 4 + [quarter] * 2)) == {(8, 30), (8, 60)}


def test_one_pause_is_not_slowness_and_a_machine_that_stays_slow_is_tried_ever_more_seldom():
    meter, tries = Speedometer(Machine(4, 8 << 30), list), []
    meter.note(0.01, 0)
    assert meter.speed == 1
    for now in range(1, 600):
        was_resting = meter.speed < 1
        meter.note(1.0 if was_resting else 0.2, now)
        if was_resting and meter.speed == 1:
            tries.append(now)
    assert tries[0] < 1.5 * FIRST_REST_S and len(tries) == 4


def test_a_worker_holds_a_role_through_any_replica_and_can_neither_lead_nor_give_orders():
    async def scenario():
        switch, control = Switch(), Control("")
        for name in "ab":
            mount_proxy(server := Server(switch.network(name)), control, lambda: True)
            await server.listen(f"{name}:1")
        store = ProxiedStore(switch.network("x", Role.WORKER), ["a:1", "b:1"])
        role_lease = await claim(store, await wait_for_vacancy(store, KEEPER))
        keeping = asyncio.create_task(role_lease.keep())
        switch.cut("x", "a")
        for _ in range(100):
            await asyncio.sleep(0.1)
            assert role_lease.authority_until > asyncio.get_running_loop().time() + 3
        for key in holder_key(LEADER), STATE_KEY, ERA_KEY:
            with pytest.raises(Denied):
                await store.swap({}, {key: b"{}"})
        keeping.cancel()

    simulate(scenario())


def test_a_worker_can_neither_prune_nor_choose_a_job_or_a_map(cluster):
    async def scenario():
        await (await cluster.start()).settle()
        client = Client(cluster.switch.network("x", Role.WORKER), cluster.addresses[0])
        marks = (await client.call(MERGE, Marks(first_version=9, maps={9: "0" * 32}))).marks
        assert not (marks.first_version or marks.maps)
        for kind in JOB, MAP:
            with pytest.raises(Denied):
                await client.call(APPEND, Record(Segment(Log(kind, 1), Term(9, 9)), 0, b""))

    simulate(scenario())
