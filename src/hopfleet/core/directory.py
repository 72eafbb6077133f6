"""Where the shards of the current round are."""

import msgspec

from hopfleet.core.history import History


class Directory(msgspec.Struct, frozen=True):
    """A hint that may be stale: it is a shard's own authority that keeps its grants safe."""

    round: int = 0  # between rounds, the standby round's; 0 only when no shards are meant to run
    shards: tuple[str | None, ...] = ()  # each one's host:port, or None while it has no owner
    history: History | None = None  # None if it is not known, or the fleet keeps none
    relays: tuple[str, ...] = ()  # workers that agents may use beside the replicas
    hosts: dict[int, str] = {}  # by shard: its worker's relay, for agents with no shorter way
    event: int = 0  # the id of the last that was saved, for agents to remember
    replicas: tuple[str, ...] = ()  # their addresses, for agents from before a growth

    def address(self, round: int, shard: int) -> str | None:
        return self.shards[shard] if round == self.round and shard < len(self.shards) else None
