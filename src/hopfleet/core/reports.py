"""What shards and the keeper tell operators."""

import msgspec

from hopfleet.core.loads import is_dropping


class RouterLoad(msgspec.Struct):
    """One budget identity, as the keeper sees it."""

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
    slots_per_reply: float = 0.0  # the time booked there, in slots at its share
    backlog_s: float = 0.0  # for which over a second of its slots was asked for
    backlog_replies_per_s: float = 0.0  # in that time
    missed: int = 0  # probes that it left unanswered, though it answered another of their flow

    @property
    def asked(self) -> int:
        return self.replies + self.missed

    @property
    def is_dropping(self) -> bool:
        return bool(is_dropping(self.asked, self.replies))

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
    blind: list[str] = []  # and those whose probes are stopped on their own way
    flapping: list[str] = []  # and those whose agents last only seconds at a time
    passes: int = 1  # `progress` and `targets_done` are those of the last
    troubles: dict[str, str] = {}  # what else is wrong with vantages whose agents are in touch
    awaited: list[str] = []  # absent agents, if so many are away that it waits for them
