from collections.abc import Callable
from typing import Any

from hopfleet.budget.routers import Router
from hopfleet.core.addresses import Address
from hopfleet.core.bookings import Answer, Claim

def pack(claims: list[Claim], /) -> bytes: ...
def pack_answers(answers: list[Answer], /) -> bytes: ...

class Account:
    """A timeline of which each booking takes a piece, and the claims that wait for one."""

    slot_s: float  # what a probe takes that surely comes here
    allowance_s: float  # the least that a reply takes, as far as chances come true
    unnamed: float  # of a family: its further chance, for that of each piece in a footprint
    theta: float  # with it, what a less sure one takes; see `pace.Pace`
    growth: float  # e^theta - 1
    opens_at: float
    taken_s: float  # by all bookings so far
    @property
    def waiting(self) -> int: ...
    def owe(self, cost_s: float, now: float) -> None:
        """Take the first free time, for something that has happened already."""

    def owed_s(self, now: float) -> float: ...

    # Of a router.
    interface: Interface  # names it in streams
    reserve: float  # its pace's
    room: float  # likewise
    tightness: float  # by which new streams slow down, once it has been heard
    is_shadow: bool  # see `core.bookings.shadow`
    is_trial: bool  # a shadow for the probes that go one way
    replies: float
    peak: float  # the most Time Exceeded that it has given in one second
    queued: float  # the chances of claims that have no slot yet
    review_replies: float  # at which it is put in `Scheduler.to_review`
    review_load: float  # likewise, for the sum of those two
    family: Account  # shared with all that may be the same router. Delete it for none.
    block: Account  # shared with the other newcomers of its address block. Likewise.
    vicinity: Account  # shared with all that may lie in its place. Likewise.
    head: Interface  # of that family or block, where its unforeseen replies count. Likewise.
    is_unsettled: bool  # it may be a piece that nothing ties, and so pays at `Scheduler.hops`
    is_adrift: bool  # and so may those at any other hop limit
    is_block: bool  # it stands for the newcomers of an address block, who soon leave it
    frail: bool  # it has no room for surprises, so streams name it from its first reply on
    is_placed: bool  # the inventory says where it lies, and it has not answered elsewhere
    limited: bool  # it has `Scheduler.gates`, and its answers go to `Scheduler.watched`

class Stream:
    """The timeline of probes that may go astray together; see _streams.h."""

    level: int  # its kind, from the narrowest
    @property
    def waiting(self) -> int: ...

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

class Scheduler:
    """Set every attribute before the first call. The tables make what they are missing."""

    interfaces: dict[Address, Interface]  # none may ever leave it
    hops: list[Account]  # by hop limit; charged for routers that are unknown or unsettled
    inlets: list[Interface]  # by vantage; see `policers.Policers`
    detour: Account  # for whoever may answer all the DIVERTED claims
    answering: float  # interfaces
    # Further accounts to charge beside a router, by a claim's vantage and flags.
    gates: Callable[[Any, int, int], list[Account]]
    hop_spacing_s: float  # between any probes of one hop limit
    memory_s: float  # of a stream
    window_s: float  # how far beyond its earliest slot a claim may book
    first_rate: float  # of a new stream
    frail_slot_s: float  # the longest of any frail router that has been heard
    tightness: float  # the highest of any router that has been heard
    scouting: float  # what the first probe of a hop limit costs at `hops`, in probes
    until: float  # no probe arrives later
    to_serve: list[Account | Stream]  # those with a queue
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
