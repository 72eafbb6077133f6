"""Exchanges a returning member's seat in the running cluster for a new one, as a learner."""

import asyncio
from collections.abc import AsyncIterator, Sequence
from contextlib import asynccontextmanager, suppress

from hopfleet.control.daemon import Member
from hopfleet.control.etcd import EtcdStore, Json
from hopfleet.control.tenure import RETRY_S, claim, wait_for_vacancy
from hopfleet.net import Unavailable

ROLE = "etcd-membership"


@asynccontextmanager
async def sole_change(store: EtcdStore) -> AsyncIterator[None]:
    """With one seat missing from an odd number, a quorum is still a majority of all of them."""
    tenure = None
    while tenure is None:
        tenure = await claim(store, await wait_for_vacancy(store, ROLE))
    keeping = asyncio.create_task(tenure.keep())
    try:
        yield
    except Unavailable:
        await tenure.release(live_until=0)
        raise
    else:  # not when cancelled: stopping should not wait for a quorum
        await tenure.release(live_until=0)
    finally:
        keeping.cancel()


async def become_learner(store: EtcdStore, me: Member, members: Sequence[Member]) -> None:
    """Once this returns, a majority without `me` holds all that `me` ever acknowledged."""
    seats = await _seats(store, members)
    # Another member may have died while it rejoined. Give it back an empty voter's seat.
    for other in members:
        seat = seats.get(other.name)
        if other != me and (seat is None or seat.get("isLearner")):
            await _reseat(store, other, seat, learner=False)
    await _reseat(store, me, seats.get(me.name), learner=True)


async def promote(store: EtcdStore, me: Member) -> None:
    while True:
        with suppress(Unavailable):
            seat = (await _seats(store, [me])).get(me.name)
            if seat is not None:
                if seat.get("isLearner"):
                    await store.send("cluster/member/promote", {"ID": seat["ID"]})
                return
        await asyncio.sleep(RETRY_S)


async def _seats(store: EtcdStore, members: Sequence[Member]) -> dict[str | None, Json]:
    """By name, so that a member can move. A seat that was never taken has only an address."""
    names = {member.peer_url: member.name for member in members}
    reply = await store.send("cluster/member/list", {})
    return {seat.get("name", names.get(seat["peerURLs"][0])): seat for seat in reply["members"]}


async def _reseat(store: EtcdStore, member: Member, seat: Json | None, *, learner: bool) -> None:
    if seat is not None:
        await store.send("cluster/member/remove", {"ID": seat["ID"]})
    await store.send("cluster/member/add", {"peerURLs": [member.peer_url], "isLearner": learner})
