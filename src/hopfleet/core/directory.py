"""Where the shards of the current round are."""

import msgspec


class Directory(msgspec.Struct, frozen=True):
    """A hint that may be stale: it is a shard's own authority that keeps its grants safe."""

    round: int = 0  # between rounds, the standby round's; 0 only when no shards are meant to run
    shards: tuple[str | None, ...] = ()  # each one's host:port, or None while it has no owner

    def address(self, round: int, shard: int) -> str | None:
        return self.shards[shard] if round == self.round and shard < len(self.shards) else None
