"""Adding two replicas to a running fleet.

1. The operator invites them. Until they have copied the store, nothing else changes.
2. The first replica accepts them, and the others follow. Each stores that, and from then on its
   votes name the newcomers, so that every caller counts majorities by the longer list.
3. Once all have accepted, no majority of the shorter list can be formed, and the newcomers start.
4. The others restart with the longer list, one at a time.
"""

import asyncio
import zlib
from collections.abc import Callable
from contextlib import suppress

import msgspec

from hopfleet.coordinator import calls
from hopfleet.coordinator.config import Config, Replica
from hopfleet.coordinator.view import View
from hopfleet.core import durable

NEWCOMERS = 2  # etcd keeps its quorum while so many join, and its number stays odd
LOOK_S = 0.5
STRANDED_S = 30.0  # without a control store: it may be waiting for all to have the longer list

_FILE = "newcomers"


def is_one_step(names: tuple[str, ...], others: tuple[str, ...]) -> bool:
    """Whether the lists are those from before and after a growth, in either order."""
    return names[:-NEWCOMERS] == others or others[:-NEWCOMERS] == names


def objection(config: Config, wanted: tuple[Replica, ...]) -> str | None:
    if tuple(each.name for each in wanted[:-NEWCOMERS]) != config.names:
        return f"list the fleet's replicas, {', '.join(config.names)}, and then two new ones"
    if config.control == "etcd" and len(config.replicas) == 1:
        return "a lone etcd cannot take others in: restore a backup on all three"
    return None


def store_newcomers(config: Config, name: str, replicas: tuple[Replica, ...]) -> None:
    """With all the replicas before them."""
    body = msgspec.json.encode(replicas)
    durable.replace(config.data / name / _FILE, b"%08x" % zlib.crc32(body) + body)


def accepted(config: Config, name: str) -> tuple[Replica, ...]:
    """All the replicas, as of the last newcomers that this one has accepted."""
    with suppress(OSError):
        content = (config.data / name / _FILE).read_bytes()
        if content[:8] == b"%08x" % zlib.crc32(content[8:]):
            return msgspec.json.decode(content[8:], type=tuple[Replica, ...])
    return ()


async def until_all_are_up(
    view: View, replicas: tuple[Replica, ...], has_turn: Callable[[], bool]
) -> None:
    """Return when this replica may restart, or when the fleet stands still until it does."""
    clock = asyncio.get_running_loop().time
    read_at = clock()
    while clock() < read_at + STRANDED_S:
        if has_turn():
            asking = (view.ask(each.address, calls.HEALTH, None) for each in replicas)
            if all(each and each.state == "up" for each in await asyncio.gather(*asking)):
                return
        read_at = clock() if view.mirror.fresh else read_at
        await asyncio.sleep(LOOK_S)
