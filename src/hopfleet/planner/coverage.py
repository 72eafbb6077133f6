"""The MDA's stopping rule, with evidence pooled over all of a shard's vantages and trees.

The MDA stops at a hop when the flows sent outnumber the branches found about eight to one. The
same holds when every branch has been reached by that many flows, whoever sent them and wherever
they were going. Put that way it needs no per-hop state, and busy interfaces meet it for free.

A router may balance toward some destinations only, so each *stretch* of routers needs flows too.
"""

import hashlib
from collections import Counter
from typing import NamedTuple

from hopfleet.budget.ledger import Ledger
from hopfleet.core.addresses import Address
from hopfleet.planner.approaches import Hop
from hopfleet.planner.prober import Flow

# Half as many hits are enough once the flows have been sent. While few interfaces are known, one
# missed branch would be a large part of the map.
FLOWS_PER_INTERFACE, FLOWS_WHILE_FEW, FEW_INTERFACES = 8, 14, 2_000
VANTAGES_PER_INTERFACE = 12
# For a stretch, by the hops that are left. Far from their ends paths share their links with many
# others, each of which is a further chance to find them.
FLOWS_BY_DEPTH = (8, 10, 7, 7, 6, 5)
RECALLED_SHARE = 0.4  # where only a new branch can be missing
HALVING = 200  # optional replies from a router, after which its stretches get half the flows


class Stretch(NamedTuple):
    """An interface, `far`, with the hop before it and the next few."""

    near: Address | None
    far: Address
    after: tuple[Address, ...]

    @property
    def routers(self) -> tuple[Address | None, ...]:
        """An address of each of the four that tell stretches apart."""
        return (self.near, self.far, *self.after, None, None)[:4]

    @classmethod
    def along(cls, near: Address | None, far: Address, rest: list[Hop]) -> "Stretch":
        return cls(near, far, tuple(address for _, address in rest[: len(FLOWS_BY_DEPTH) - 1]))


class Coverage:
    def __init__(self, ledger: Ledger) -> None:
        self._ledger = ledger
        self.hits: Counter[Address] = Counter()  # distinct flows that reached each interface
        self.viewers: Counter[Address] = Counter()  # a bit for each vantage that it answered
        self.askers: Counter[Address] = Counter()  # and for each that was sent to its router
        self.top_ups: Counter[Address] = Counter()  # flows sent only to look for its siblings
        self.under_way: Counter[Address] = Counter()  # those of them not yet answered
        self.searches: Counter[tuple[int, Address]] = Counter()  # under way there, by tree
        self.followed: Counter[Address] = Counter()  # flows that were followed back from it
        self.followers: Counter[Address] = Counter()  # a bit for each vantage of those
        self.foreign: set[Address] = set()  # another shard found it, and explores around it
        self.recalled: set[Address] = set()  # a flow of the last round has reached it again
        self.flows: Counter[int] = Counter()  # along each stretch, by its `key`
        self.promised: Counter[int] = Counter()  # and those sent there, but not yet answered
        self.doubts: Counter[tuple[Address, Address]] = Counter()  # tests of a link not seen

    def hit(self, flow: Flow, address: Address) -> None:
        self.hits[address] += flow.roams
        self.viewers[address] |= 1 << flow.vantage

    def key(self, stretch: Stretch) -> int:
        """The same for all stretches through the same routers, and in any process."""
        identity = self._ledger.identity
        routers = b"".join([identity(address) if address else b"-" for address in stretch.routers])
        return int.from_bytes(hashlib.blake2s(routers, digest_size=7).digest())

    def flows_along(self, stretch: Stretch) -> int:
        key = self.key(stretch)
        return self.flows[key] + self.promised[key]

    def is_settled(self, far: Address) -> bool:
        """Whether others have looked for the interface's siblings, or will."""
        return far in self.foreign or far in self.recalled

    def share_due(self, far: Address) -> float:
        """Of a search at an interface."""
        return RECALLED_SHARE if far in self.recalled else 1.0

    def wants(self, stretch: Stretch) -> bool:
        far = stretch.far
        return bool(self.due_at(far) or self.strangers_due(far) or self.due_along(stretch))

    def due_at(self, far: Address) -> int:
        """Flows that must still reach an interface."""
        if self.is_settled(far):
            return 0
        # Flows spread unevenly over a wide fan, but it is their total that counts.
        hits, wanted = self.hits[far] + self.under_way[far], self._flows_per_interface
        return 0 if 2 * min(hits, self.top_ups[far]) >= wanted else max(wanted - hits, 0)

    @property
    def _flows_per_interface(self) -> int:
        is_few = len(self.hits) + len(self.foreign) < FEW_INTERFACES
        return FLOWS_WHILE_FEW if is_few else FLOWS_PER_INTERFACE

    def is_rare(self, far: Address) -> bool:
        return 2 * self.hits[far] <= self._flows_per_interface and not self.is_settled(far)

    def strangers_due(self, far: Address) -> int:
        """Vantages that should still be asked, since its router may show them another address."""
        asked = (self.viewers[far] | self.askers[self._ledger.identity(far)]).bit_count()
        return 0 if self.is_settled(far) else max(VANTAGES_PER_INTERFACE - asked, 0)

    def due_along(self, stretch: Stretch) -> int:
        """Flows that must still take a stretch. Its first ones find the most, so a busy router's
        room goes to many stretches."""
        ledger = self._ledger
        account = ledger.account(stretch.far)
        if not ledger.can_spare(account):
            return 0
        load = max(account.spared, 0) * account.sharers / HALVING
        wanted = FLOWS_BY_DEPTH[len(stretch.after)] * self.share_due(stretch.far) / (1 + load)
        return max(round(wanted) - self.flows_along(stretch), 0)
