"""What shards and the budget keeper tell each other, and what they tell operators."""

import msgspec

from hopfleet.core.addresses import Address


class Report(msgspec.Struct):
    """Shard to keeper."""

    shard: int
    epoch: int
    keeper_epoch: int  # that the cursors refer to
    cursor: int  # how much of the keeper's news this shard has
    identity_cursor: int  # and of its changes of identity
    host_cursor: int  # and of host
    news: list[bytes]  # saved findings that other shards follow
    demand: dict[Address, float]  # by identity: the part of its budget that this shard wants
    held: dict[Address, float]  # the parts that it may still be using
    traced: bool  # its own targets are done


class Advice(msgspec.Struct):
    """Keeper to shard."""

    epoch: int
    cursor: int
    news: list[bytes]
    identity_cursor: int
    identities: dict[Address, Address]  # interfaces, and their new identities
    host_cursor: int
    hosts: dict[Address, Address | None]  # identities, and the larger ones they may be pieces of
    shares: dict[Address, float]
    term_s: float  # of the shares, from when the Report was sent
    current: bool  # no more news is waiting
    weighed: bool  # it has caught up with the saved evidence, so identities are fresh
    all_traced: bool


class RouterLoad(msgspec.Struct):
    """One budget identity, as one shard sees it."""

    identity: str  # one of its addresses
    name: str | None  # in the inventory
    interfaces: int
    rate: float  # its budget
    replies: int  # in this round
    replies_per_s: float
    waiting: int  # probes deferred for it
    backed_off: bool  # it seems tighter than configured
    known_s: float  # how long it has been known
    source_rate: float | None = None  # the limit that it seems to have for each vantage
    unreachable_rate: float | None = None  # and for Destination Unreachables

    @property
    def pressure(self) -> float:
        """The part of its budget that is asked for, were its queue to clear in ten seconds."""
        return (self.replies_per_s + self.waiting / 10) / self.rate


class ShardStatus(msgspec.Struct):
    shard: int
    done: bool
    targets: int
    targets_done: int
    progress: float  # 0 to 1, an estimate over all kinds of work
    probes: int
    probes_per_s: float
    waiting: int
    agents: list[str]  # that are alive
    counters: dict[str, int]
    hottest: list[RouterLoad]
    deaf: list[str] = []  # vantages that send probes, and hear no replies
