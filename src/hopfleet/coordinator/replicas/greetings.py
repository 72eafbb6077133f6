"""What replicas tell each other of their set, and whether one is still of it.

A replica is of the set if it has the fleet's generation and list, and nobody has taken its name.
"""

import asyncio
import secrets
from collections.abc import Collection
from contextlib import closing, suppress
from enum import IntEnum

import msgspec

from hopfleet.coordinator.config import Config, Replica
from hopfleet.coordinator.replicas.stored_set import (
    Home,
    accepted,
    names_of,
    read_homes,
    refusal,
    retire,
)
from hopfleet.net import Client, Method, Network, Refused, Unavailable
from hopfleet.net.tokens import read_revoked
from hopfleet.store.disk import read_marks
from hopfleet.store.marks import Marks
from hopfleet.store.quorum import NEWCOMERS

ANSWER_S = 5.0


class Basis(IntEnum):
    """What a replica has to show for its list."""

    NOTHING = 0
    DATA = 1  # a store without a list, as a backup's. Or it has both, and has not started yet
    ADMITTED = 2


class Greeting(msgspec.Struct, frozen=True):
    name: str
    replicas: tuple[str, ...]
    basis: Basis
    run: int  # random, to tell two processes of one name apart
    twin: str | None = None  # in an answer: where another runs under the caller's name
    # See `growth`. The first two list the fleet's own replicas too.
    invited: tuple[str, ...] = ()
    accepted: tuple[Replica, ...] = ()
    has_copy: bool = False
    listed: tuple[Replica, ...] = ()  # as its file has them
    homes: dict[str, Home] = {}  # as each has said of itself
    generation: Marks = Marks()
    leaked: frozenset[str] = frozenset()  # as in `Config`
    control: str = ""  # the same, unless an earlier release greets
    may_found: bool = False

    def is_backed_by(self, other: "Greeting") -> bool:
        """The other is of the same set, though either may be a step ahead in a growth."""
        grown = names_of(other.accepted)
        lists = {other.replicas, grown, grown[:-NEWCOMERS]}
        is_alike = self.replicas in lists or names_of(self.accepted) == other.replicas
        both = self.generation, other.generation
        is_open = any(each.is_restored for each in both) and any(each.is_named for each in both)
        is_ours = not (is_open or Marks.contradicts(*both))
        return other.basis is Basis.ADMITTED and is_alike and is_ours

    def is_outlived_by(self, other: "Greeting") -> bool:
        """The other comes from a later restore of the same fleet, which has left this one out."""
        ours, theirs = self.generation, other.generation
        is_founding = other.basis is Basis.ADMITTED or len(other.replicas) == 1
        is_dropped = is_founding and theirs.is_restored and self.name not in other.replicas
        is_apart = is_dropped or (theirs.is_named and ours.is_other_than(theirs.names))
        return is_apart and ours.descent.is_ended_by(theirs.descent)

    def lists(self, name: str, address: str) -> bool:
        return any((each.name, each.address) == (name, address) for each in self.listed)

    def has_majority(self, answers: Collection["Greeting"]) -> bool:
        return 2 * (1 + sum(map(self.is_backed_by, answers))) > len(self.replicas)


GREET = Method("replica.greet", Greeting, Greeting)
INTRODUCE = Method("replica.introduce", type(None), Greeting)  # for a caller who is not noted


def own_greeting(config: Config, name: str, basis: Basis) -> Greeting:
    marks = Marks()
    with suppress(OSError):
        marks = read_marks(config.store_dir(name))
    return Greeting(
        name,
        config.names,
        basis,
        secrets.randbits(63),
        accepted=accepted(config, name),
        listed=config.replicas,
        homes=read_homes(config, name),
        generation=marks.generation,
        leaked=config.leaked | marks.leaked | read_revoked(config.credentials),
        control=config.control,
    )


def dismissal(config: Config, own: Greeting, answers: Collection[Greeting]) -> str | None:
    """Why a replica is no longer of the set, going by those at the addresses that it lists."""
    for other in filter(own.is_outlived_by, answers):
        reason = (
            f"the fleet has been restored on {', '.join(other.replicas)}, says {other.name}. "
            f"If {own.name} is to take part, restore the same backup here"
        )
        with suppress(OSError):
            reason = retire(config, own.name, reason)
        return reason
    home = own.homes.get(own.name)
    for other in filter(own.is_backed_by, answers):
        last = other.homes.get(own.name)
        if home and last and last > home and last.address != home.address:
            return (
                f"replica {own.name} has been replaced by the one at {last.address}, says "
                f"{other.name}. To move it back, stop that one and empty {config.data}"
            )
    others = [each for each in answers if each.basis is Basis.ADMITTED]
    others = [] if own.has_majority(answers) else [o for o in others if not own.is_backed_by(o)]
    for other in others:
        if other.replicas != own.replicas and 2 * len(others) > len(own.replicas):
            return str(refusal(config, other.replicas, f"replica {other.name}"))
    return None


async def canvass(own: Greeting, network: Network) -> list[Greeting]:
    """The others' answers, as soon as they make a majority with this one or no more will come."""

    async def answer(address: str) -> Greeting | None:
        with closing(Client(network, address)) as client, suppress(Refused, Unavailable):
            return await client.call(GREET, own, ANSWER_S)
        return None

    answers: list[Greeting] = []
    calls = [asyncio.create_task(answer(r.address)) for r in own.listed if r.name != own.name]
    try:
        for call in asyncio.as_completed(calls):
            answers += filter(None, [await call])
            if own.has_majority(answers):
                break
    finally:
        for task in calls:
            task.cancel()
    return answers


async def is_of_the_set(config: Config, name: str, witness: str) -> bool:
    """Whether that replica says so just now."""
    with closing(Client(config.network(), config.replica(witness).address)) as client:
        try:
            answer = await client.call(INTRODUCE, None, ANSWER_S)
        except Unavailable:
            return False
        except Refused:  # an earlier release cannot tell
            return True
    own = own_greeting(config, name, Basis.ADMITTED)
    return own.is_backed_by(answer) and not dismissal(config, own, [answer])
