"""Identities that may be pieces of a busier one, their *host*, though no vote has merged them.

Pieces of one router lie in one place. So do a few routers, such as the branches of a balancer.
Those get their own shares once they have been asked often enough for their links to part them.
"""

from collections.abc import Callable, Iterable, Iterator, Mapping
from itertools import islice

import numpy as np
from numpy.typing import NDArray

from hopfleet.aliases.identities import Identities
from hopfleet.aliases.positions import Columns, Places, Positions, agree, are_as_far, places
from hopfleet.core.addresses import Address, is_identity

# An identity is looked at whenever its replies have doubled, or grown by so many.
LONGEST_STEP = 256
LOCATED_REPLIES = 8  # after which one without a host is a router of its own
# After so many, votes would have merged it with the rest of its router. Links onward need fewer.
EXPLORED_REPLIES, LINKED_REPLIES = 300, 50

COMPARED, SEARCHED = 16, 3  # of its vantages
SURE_VANTAGES = 3  # fewer agree by chance, so they count only between neighbours or in one block
CANDIDATES = 6
LOOKS_PER_CALL = 600


class Hosts:
    """`hosts` and `replies` are the last round's, or an earlier keeper's."""

    def __init__(
        self,
        identities: Identities,
        vantages: int,
        hosts: Mapping[Address, Address],
        replies: Mapping[Address, int],
    ) -> None:
        self._identities, self._hosts, self._remembered = identities, dict(hosts), replies
        self._positions = Positions(vantages)
        self._sure = min(SURE_VANTAGES, vantages)
        self._columns: dict[Address, int] = {}
        self._addresses: list[Address] = []
        # By column: its replies, those at which it is due, and its identity's at the last look.
        self._counts = np.zeros((3, 0), np.int64)
        self._due: dict[Address, None] = {}

    def hear(self, answers: NDArray[np.void]) -> None:
        """Routers' replies, each as a `core.bookings.ANSWER`."""
        addresses = answers["responder"].tolist()
        for address in dict.fromkeys(addresses):
            if address not in self._columns:
                self._columns[address] = len(self._addresses)
                self._addresses.append(address)
        if len(self._addresses) > self._counts.shape[1]:
            self._counts = np.pad(self._counts, ((0, 0), (0, len(self._addresses))))
        columns = np.fromiter(map(self._columns.__getitem__, addresses), np.intp)
        replies, due_at, _ = self._counts
        np.add.at(replies, columns, 1)
        self.revisit(self._addresses[n] for n in columns[replies[columns] >= due_at[columns]])
        timed = answers[is_timed := answers["reply_hop_limit"] > 0]
        seen = places(timed["reply_hop_limit"], 2 * timed["delay_s"])
        self._positions.record(columns[is_timed], timed["vantage"], seen)

    def revisit(self, addresses: Iterable[Address]) -> None:
        self._due |= dict.fromkeys(addresses)

    def locate(self, effort: float) -> tuple[dict[Address, Address | None], dict[Address, bool]]:
        """Changes in hosts. And identities whose place is known: whether each is proved whole."""
        identities, due = self._identities, list(islice(self._due, round(effort * LOOKS_PER_CALL)))
        for address in due:
            del self._due[address]
        changed: dict[Address, Address | None] = {}
        located = {}
        for identity in (looked := list(dict.fromkeys(map(identities.name_of, due)))):
            if not (columns := self._columns_of(identity)):
                continue
            replies, before = self._schedule(columns), self._hosts.get(identity)
            host, is_alone = self._find_host(identity, columns)
            if replies >= LOCATED_REPLIES:
                located[identity] = self._is_whole(identity, columns, is_alone)
            if host and host != before:
                changed[identity] = self._hosts[identity] = host
            elif before and not host and replies >= LOCATED_REPLIES:
                changed[identity] = None
                del self._hosts[identity]
                if (former := identities.name_of(before)) not in looked:
                    looked.append(former)  # which it may merely have outgrown
        return changed, located

    def _schedule(self, columns: list[int]) -> int:
        replies, due_at, weights = self._counts
        weights[columns] = total = int(replies[columns].sum())
        due_at[columns] = replies[columns] + max(min(total, LONGEST_STEP) // len(columns), 1)
        return total

    def _find_host(self, identity: Address, columns: list[int]) -> tuple[Address | None, bool]:
        """And whether it is alone in its place."""
        is_alone, asked = True, self._asked(columns)
        for other, is_alike in self._in_its_place(identity, columns):
            is_alone, pair = False, (identity, other)
            is_parted = not is_alike and all(map(self._is_explored, pair))
            if is_parted and not all(map(self._identities.may_be_egresses, pair)):
                continue
            if 2 * self._asked(self._columns_of(other)) >= asked:  # pieces grow side by side
                return other, False
        return None, is_alone

    def _in_its_place(
        self, identity: Address, columns: list[int]
    ) -> Iterator[tuple[Address, bool]]:
        """Those that most common vantages see there, and whether each also forwards alike."""
        if not self._may_have_pieces(identity):
            return
        identities, position = self._identities, self._positions.of(columns)
        vantages = np.flatnonzero(position)
        vantages = vantages[:: len(vantages) // COMPARED + 1]
        position = position[vantages]

        def agreed(other: Address, by: Callable[[Places, Places], NDArray[np.bool_]]) -> int:
            """By how many vantages, or -1 if it is proved apart."""
            seen = self._positions.seen_from(vantages, self._columns_of(other)).max(1, initial=0)
            count = int(by(seen, position).sum())
            is_apart = 2 * count < np.count_nonzero(seen) or identities.are_apart(identity, other)
            return -1 if is_apart else count

        alike = filter(self._may_have_pieces, identities.forwarding_alike(identity))
        for other in islice(alike, CANDIDATES):
            if agreed(other, are_as_far) >= 0:
                yield other, True
        for other in islice(self._candidates(identity, columns[0], vantages, position), CANDIDATES):
            count = agreed(other, agree)
            if count >= self._sure or (count > 0 and identities.are_close(identity, other)):
                yield other, False

    def _candidates(
        self, identity: Address, column: int, vantages: Columns, position: Places
    ) -> Iterator[Address]:
        """The surest first, and of those the busiest. Small ones will find this one themselves."""
        step, weights = (len(vantages) - 1) // SEARCHED + 1 or 1, self._counts[2]
        near = self._positions.at(vantages[::step], position[::step])
        near = near[weights[near] >= min(weights[column] / 2, LINKED_REPLIES)]
        seen = self._positions.seen_from(vantages, near)
        votes = 2 * agree(seen, position[:, None]).sum(axis=0) - (seen > 0).sum(axis=0)
        order = np.lexsort((-weights[near], -np.minimum(votes, self._sure)))
        found = {identity}
        for each in near[order[votes[order] >= 0]].tolist():
            other = self._identities.name_of(self._addresses[each])
            if other not in found and self._may_have_pieces(other):
                found.add(other)
                yield other

    def _is_whole(self, identity: Address, columns: list[int], is_alone: bool) -> bool:
        """Any two that most vantages have seen have a vantage in common, and so were compared."""
        if self._asked(columns) < LINKED_REPLIES:
            return False
        if self._identities.has_aliases(identity):
            return True
        is_widely_seen = bool((self._positions.of(columns) > 0).mean() > 0.5)
        return is_alone and is_widely_seen and self._identities.leads_on(identity)

    def _is_explored(self, identity: Address) -> bool:
        least = LINKED_REPLIES if self._identities.leads_on(identity) else EXPLORED_REPLIES
        return self._asked(self._columns_of(identity)) >= least

    def _may_have_pieces(self, identity: Address) -> bool:
        return is_identity(identity) and not self._identities.is_listed(identity)

    def _columns_of(self, identity: Address) -> list[int]:
        members = self._identities.members(identity)
        return [self._columns[each] for each in members if each in self._columns]

    def _asked(self, columns: list[int]) -> int:
        earlier = sum([self._remembered.get(self._addresses[each], 0) for each in columns])
        return int(self._counts[0, columns].sum()) + earlier
