"""Exchanges a returning member's seat in the running cluster for a new one, as a learner."""

import asyncio
from collections.abc import AsyncIterator, Sequence
from contextlib import asynccontextmanager, suppress

from hopfleet.control.daemon import Member
from hopfleet.control.etcd import EtcdStore, Json
from hopfleet.control.role_lease import RETRY_S, claim, wait_for_vacancy
from hopfleet.net import Unavailable

ROLE = "etcd-membership"


@asynccontextmanager
async def sole_change(store: EtcdStore) -> AsyncIterator[None]:
    """With one seat missing from an odd number, a quorum is still a majority of all of them."""
    role_lease = None
    while role_lease is None:
        role_lease = await claim(store, await wait_for_vacancy(store, ROLE))
    keeping = asyncio.create_task(role_lease.keep())
    try:
        yield
    except Unavailable:
        await role_lease.release(live_until=0)
        raise
    else:  # not when cancelled: stopping should not wait for a quorum
        await role_lease.release(live_until=0)
    finally:
        keeping.cancel()


async def needs_turns(store: EtcdStore, members: Sequence[Member]) -> bool:
    """Of three, no second member finds a quorum while one is out."""
    return len({each.name for each in members}.union(await _seats(store, members))) > 3


async def become_learner(store: EtcdStore, me: Member, members: Sequence[Member]) -> list[Member]:
    """Once this returns, a majority without `me` holds all that `me` ever acknowledged.

    Return the peers that its etcd must be told of. In a growth, they are not the `members`.
    """
    seats = await _seats(store, members)
    voters = {name for name, seat in seats.items() if not seat.get("isLearner")}
    # Another member may have died while it joined, and etcd has room for one learner.
    for name in seats.keys() - voters - {me.name}:
        await store.send("cluster/member/remove", {"ID": seats[name]["ID"]})
    # Only an odd number of voters can spare one. An empty seat raises the quorum, so add no other.
    absent = [each for each in members if each.name not in voters]
    if me.name in voters and len(voters) % 2 == 0 and absent:
        await _reseat(store, absent[0], None, learner=False)
    reply = await _reseat(store, me, seats.get(me.name), learner=True)
    return [
        Member(name, "", seat["peerURLs"][0].removeprefix("https://"), "")
        for name, seat in _by_name(reply, members).items()
    ]


async def promote(store: EtcdStore, me: Member) -> None:
    while True:
        with suppress(Unavailable):
            seat = (await _seats(store, [me])).get(me.name)
            if seat is not None:
                if seat.get("isLearner"):
                    await store.send("cluster/member/promote", {"ID": seat["ID"]})
                return
        await asyncio.sleep(RETRY_S)


async def _seats(store: EtcdStore, members: Sequence[Member]) -> dict[str, Json]:
    return _by_name(await store.send("cluster/member/list", {}), members)


def _by_name(reply: Json, members: Sequence[Member]) -> dict[str, Json]:
    """So that a member can move. A seat that was never taken has only an address."""
    names = {member.peer_url: member.name for member in members}
    return {
        seat.get("name") or names.get(seat["peerURLs"][0], seat["ID"]): seat
        for seat in reply["members"]
    }


async def _reseat(store: EtcdStore, member: Member, seat: Json | None, *, learner: bool) -> Json:
    if seat is not None:
        await store.send("cluster/member/remove", {"ID": seat["ID"]})
    wanted = {"peerURLs": [member.peer_url], "isLearner": learner}
    return await store.send("cluster/member/add", wanted)
