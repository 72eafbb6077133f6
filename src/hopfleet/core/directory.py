"""How an agent finds the shards of the current round."""

import msgspec

# Names of the remote calls that agents make.
LOOK_UP = "look_up"  # to any coordinator: Lookup -> Directory
EXCHANGE = "exchange"  # with a shard: a stream of Asks, and one of Grants


class Lookup(msgspec.Struct):
    vantage: str


class Directory(msgspec.Struct, frozen=True):
    """A hint that may be stale: it is a shard's own authority that keeps its grants safe."""

    round: int  # between rounds, the standby round's; 0 only when no shards are meant to run
    shards: tuple[str | None, ...]  # each one's host:port, or None while it has no owner
