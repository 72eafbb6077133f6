from collections.abc import Callable
from typing import Any

from hopfleet.budget.pools import Pools
from hopfleet.budget.routers import Router
from hopfleet.core.addresses import Address
from hopfleet.core.bookings import Answer, Claim

def pack(claims: list[Claim], /) -> bytes: ...
def pack_answers(answers: list[Answer], /) -> bytes: ...

class Account:
    """A timeline of which each booking takes a piece, and the claims that wait for one."""

    slot_s: float  # what a probe takes that surely comes here
    allowance_s: float  # the least that a reply takes, as far as chances come true
    token_s: float  # with `theta`, what a less sure one takes of the bucket; see `pace.Pace`
    theta: float
    growth: float  # e^theta - 1
    caution: float  # its chances are taken to be so many times too low
    opens_at: float
    taken_s: float  # by all bookings so far
    @property
    def waiting(self) -> int: ...
    def owe(self, cost_s: float, now: float) -> None:
        """Take the first free time, for something that has happened already."""

    def owed_s(self, now: float) -> float: ...
    def names_frail(self) -> bool:
        """Of a pool: whether it adds a frail router to its probes' footprints."""

    # Of a router.
    face: Interface  # names it in pools
    reserve: float  # its pace's
    room: float  # likewise
    tightness: float  # by which narrow pools slow down, once it has been heard
    is_shadow: bool  # see `core.bookings.shadow`
    replies: float
    queued: float  # the chances of claims that have no slot yet
    review_replies: float  # at which it is put in `Clerk.to_review`
    review_load: float  # likewise, for the sum of those two
    booked: float  # recent replies, as foreseen
    heard: float  # and as they came. Costs rise by any excess, and never fall.
    family: Account  # shared with all that may be the same router. Delete it for none.
    block: Account  # shared with the other newcomers of its address block. Likewise.
    block_part: float  # of a slot, that a reply takes there
    crawls: bool  # it has so low a learned limit that remote chances are not booked there
    frail: bool  # it has no room for surprises, so pools name it from its first reply on
    is_placed: bool  # the inventory says where it lies, and it has not answered elsewhere
    limited: bool  # it has `Clerk.gates`, and its answers go to `Clerk.watched`

    # Of a pool. A probe counts by its doubt: the chance that no router of its footprint answers.
    trials: float
    # `heard` counts its results.
    passed: float  # replies that it did not foresee either, and so passed on to wider pools
    recent: float  # trials, fading from `tried_at` on; of a router, its surprises
    tried_at: float
    left_out: float  # the highest count of any other

class Interface:
    address: Address
    router: Router
    replies: float
    queued: float

class Client:
    slots: bytearray  # for `Slots.packed`
    waits: list[tuple[int, Account, float]]  # if set: which claim waited where, and how long
    lead_s: float  # from a booking to its earliest sending
    queue_lead_s: float  # to its earliest arrival, if it had to wait
    gone: bool  # its claims are void

class Clerk:
    """Set every attribute before the first call. The tables make what they are missing."""

    interfaces: dict[Address, Interface]  # none may ever leave it
    pools: Pools  # by a hash of their keys
    bunches: list[Account]  # by a hash
    hops: list[Account]  # by hop limit; charged for routers that are unknown or on an allowance
    replies: float
    answering: float  # interfaces
    # Further accounts to charge beside a router, by a claim's vantage and flags.
    gates: Callable[[Any, int, int], list[Account]]
    unseen: float
    narrow_unseen: float
    unseen_price: float
    memory_s: float
    least_doubt: float
    ramp: float
    frail_slot_s: float  # the longest of any frail router that has been heard
    tightness: float  # the highest of any router that has been heard
    least_narrow_doubt: float
    most_unforeseen: float  # that one probe is charged at a pool
    scouting: float  # what the first probe of a hop limit costs at `hops`, in probes
    reserve: float  # of the usual pace
    until: float  # no probe arrives later
    to_serve: list[Account]  # those with a queue
    to_review: list[Router]
    watched: list[tuple[Address, int, bool]]  # answers, without their ids

    def submit(self, client: Client, claims: bytes, now: float) -> None:
        """Book each claim at all its accounts, or queue it at one that holds it up."""

    def serve(self, now: float) -> None:
        """Book what the queues allow."""

    def settle(self, client: Client, answers: bytes, now: float) -> None:
        """Count probes that were sent, and charge surprises."""

    def replies_of(self, interface: Interface, most: int) -> bytes:
        """Its latest, from the last backward, each as a `drops.PROBE`."""

    def forget_pools(self) -> None:
        """Call as soon as any has left `pools`."""
