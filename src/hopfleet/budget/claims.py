"""What the ledger is told about a probe."""

from collections.abc import Callable

from hopfleet.budget.accounts import Funnel
from hopfleet.budget.odds import Context, Footprint, Pool
from hopfleet.core.addresses import Address


class Claim:
    """A request for a slot. `guess` is the expected responder, and `context` knows the others.

    It belongs to two pools: that of its kind, and that of its destination, where paths converge.
    """

    __slots__ = (
        "also",
        "can_wait",
        "charged",
        "context",
        "funnels",
        "guess",
        "guess_chance",
        "in_bunch",
        "moot",
        "optional",
        "pools",
        "prior",
        "prior_until",
        "priority",
        "search",
        "slot",
        "trial",
    )

    def __init__(
        self,
        pools: tuple[Pool, ...],
        context: Context | None,
        guess: Address | None,
        guess_chance: float,
        priority: int,
        optional: bool = False,
    ) -> None:
        self.pools = pools
        self.context = context
        self.guess = guess
        self.guess_chance = guess_chance
        self.priority = priority  # lower goes first
        self.optional = optional
        self.funnels: tuple[Funnel | Context, ...] = ()
        self.moot: Callable[[], object] | None = None  # others may learn its answer while it waits
        self.also: Footprint = []  # routers whose replies come too late, or too seldom, to warn
        self.prior: Footprint = []  # likewise, while its context is too young to have heard them
        self.prior_until = 0.0
        self.charged: Footprint = []
        self.in_bunch = False  # it is no random draw, so its context's odds may not hold for it
        self.can_wait = False  # nothing waits on it
        self.search = False  # it looks for links that no path needs
        self.slot = 0.0
        self.trial = 0  # its number in its context
