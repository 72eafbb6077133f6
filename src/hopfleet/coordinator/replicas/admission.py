"""Named tokens and revoked agents, which a majority of the replicas remembers."""

import asyncio
import logging
import time
from typing import NoReturn

from hopfleet.core.access import FOLLOW_S, VALID_S, Entry
from hopfleet.net import Peer, Refused, Role, Server
from hopfleet.store import Store

MAX_ENTRIES = 1000  # replicas compare them every second

log = logging.getLogger(__name__)


async def change_access(store: Store, wanted: Entry | None) -> list[Entry]:
    """Save it as the last word on its name, and return all entries. A repeat is harmless."""
    entries = await store.access()
    if wanted is None:
        return list(entries.values())
    last = entries.get(wanted.key)
    is_new_token = bool(wanted.digest)
    if last and not (last.revoked or wanted.revoked) and wanted.digest in ("", last.digest):
        return list((await store.access(last)).values())  # it may be on a minority
    if last and is_new_token and not last.revoked:
        raise Refused(f"there is a {wanted.key} already; revoke it first")
    if last is None and not is_new_token and (wanted.kind == "token" or not wanted.revoked):
        raise Refused(f"the fleet has no entry for {wanted.key}")
    if last is None and len(entries) >= MAX_ENTRIES:
        raise Refused(f"a fleet keeps {MAX_ENTRIES:,} names at most; use a revoked token's again")
    # By the clock, since a restore can bring back higher turns than any that the fleet now knows.
    turn = max(last.turn + 1 if last else 1, int(1000 * time.time()))
    entry = wanted._replace(turn=1 if is_new_token and not last else turn, time=time.time())
    saved = (entries := await store.access(entry))[entry.key]
    if saved != entry and not (saved.revoked and entry.revoked):
        raise Refused(f"somebody else has just changed {entry.key}")
    log.info("%s %s %s", entry.by, "revoked" if entry.revoked else "admitted", entry.key)
    return list(entries.values())


async def bar_revoked(server: Server, store: Store) -> NoReturn:
    """A relay that reaches no majority may still reach a shard. Its agents then go to another."""
    clock = asyncio.get_running_loop().time
    server.bar((), clock())
    while True:
        asked_at = clock()
        agents = (each for each in (await store.access()).values() if each.kind == "agent")
        revoked = {Peer(Role.AGENT, each.name) for each in agents if each.revoked}
        server.revoke(store.leaked)
        server.bar(revoked, asked_at + VALID_S)
        await asyncio.sleep(asked_at + FOLLOW_S - clock())
