"""Identities that may be pieces of a busier one, their *host*, though no vote has merged them.

A router's pieces lie in one place, and its ingresses lead to the same addresses. The branches of a
balancer lie in one place too. They get shares of their own once their links have parted them.
"""

from array import array
from collections import Counter
from collections.abc import Container, Iterable, Iterator, KeysView, Mapping
from functools import cache
from itertools import islice
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from hopfleet.aliases import traits
from hopfleet.aliases.identities import Identities
from hopfleet.aliases.positions import Columns, Position, Positions
from hopfleet.aliases.signals import kind
from hopfleet.aliases.steps import Steps
from hopfleet.aliases.vicinities import Vicinities
from hopfleet.core.addresses import BLOCK_BYTES, Address, is_identity
from hopfleet.core.bookings import ECHOED
from hopfleet.core.findings import PlaceRow

# An identity is looked at whenever its replies have tripled, or grown by so many and by this part.
LONG_STEP, LEAST_GROWTH = 256, 0.25
LOOKS_PER_CALL = 600
CANDIDATES = 6  # of each kind, in one look

LOCATED_REPLIES = 32  # after which it is no newcomer even without Echoes, or half if it leads on
# After so many, votes would have merged it with the rest of its router: for each next address, or
# if it has none. A hub's pieces may take different links of the same bundles for long.
LINKED_REPLIES, EXPLORED_REPLIES = 30, 300
BUSY_REPLIES = 1_000  # from which on a wrong host costs the round much time

SURE_VANTAGES = 3  # fewer agree by chance, so they count only between neighbours or in one block
# Among more, over one in a hundred has Echoes like a stranger's, and such hosts chain the families
# of distant networks together. A place with nothing else in common is then left to its vicinity.
FEW_ADDRESSES = 4_000
MOST_UPLINKS = 3  # of a last hop, counting a loop's way back
SHARED_STEPS, COMPARED_STEPS = 2, 32


class Standing(NamedTuple):
    seen_by: float = 0.0  # this part of the vantages
    is_located: bool = False  # it could be compared with the others
    is_settled: bool = False  # and none of those may be its router
    is_whole: bool = False  # alias probes tie its router's addresses
    is_lodger: bool = False  # a last hop with nothing in common with its host but the place
    is_adrift: bool = False  # a last hop without Echoes, whose place depends on the way there
    vicinity: Address | None = None  # see `aliases.vicinities`
    beside: tuple[Address, ...] = ()  # listed routers that only links tell from it
    is_elusive: bool = True  # it ignores Echoes or may be egresses, so its router's rest may escape
    kind: int = 0  # of alias signals; those in one place that give other kinds are other routers

    def as_row(self, identity: Address) -> PlaceRow:
        """What a successor needs. The other fields' defaults are the cautious values."""
        return identity, self.vicinity, self.kind, self.beside, self.is_located, self.is_adrift


def standings_in(rows: Iterable[PlaceRow]) -> dict[Address, Standing]:
    return {
        identity: Standing(
            is_located=located, is_adrift=adrift, vicinity=vicinity, beside=(*beside,), kind=kind
        )
        for identity, vicinity, kind, beside, located, adrift in rows
    }


class Hosts:
    """`hosts` are the last round's, or an earlier keeper's. `tight` are the addresses of listed
    routers below the default rate."""

    def __init__(
        self,
        identities: Identities,
        vantages: int,
        hosts: Mapping[Address, Address],
        tight: Container[Address] = (),
    ) -> None:
        self._identities, self._hosts, self._tight = identities, dict(hosts), tight
        self._positions, self._steps = Positions(vantages), Steps()
        self._sure = min(SURE_VANTAGES, vantages)
        self._vicinities = Vicinities(self._positions, self._steps, self._sure)
        self._columns: dict[Address, int] = {}
        self._addresses: list[Address] = []
        self._listed, self._tight_listed = array("q"), array("q")  # columns
        # By column: its replies; those still to come before its identity is due; its identity's at
        # the last look; the hop limits that its errors start with; how far off the column lies
        # that counts down for its identity; and its block.
        self._counts = np.zeros((6, 0), np.int64)
        self._due: dict[Address, None] = {}
        # Earlier keepers' identities, their standings, and the replies that those rested on.
        self._former_names: Mapping[Address, Address] = {}
        self._former: Mapping[Address, Standing] = {}
        self.heard_before: Counter[Address] = Counter()

    def succeed(
        self, names: Mapping[Address, Address], standings: Mapping[Address, Standing]
    ) -> None:
        """Call before any reply. Vicinities go by their first address, so they keep their names."""
        self._former_names, self._former = names, standings
        followed = {it.vicinity: None for own, it in standings.items() if it.vicinity != own}
        self._add(filter(None, followed))

    def _add(self, addresses: Iterable[Address]) -> None:
        known = len(self._addresses)
        for address in addresses:
            if address not in self._columns:
                self._columns[address] = len(self._addresses)
                if self._identities.is_listed(address):
                    self._listed.append(len(self._addresses))
                if address in self._tight:
                    self._tight_listed.append(len(self._addresses))
                self._addresses.append(address)
                self._vicinities.add(address)
        if len(self._addresses) > self._counts.shape[1]:
            self._counts = np.pad(self._counts, ((0, 0), (0, len(self._addresses))))
        blocks = [int.from_bytes(address[:BLOCK_BYTES]) for address in self._addresses[known:]]
        self._counts[5, known : len(self._addresses)] = blocks

    def hear(self, answers: NDArray[np.void]) -> None:
        """Routers' replies, each as a `core.bookings.ANSWER`."""
        self._add(dict.fromkeys(addresses := answers["responder"].tolist()))
        columns = np.fromiter(map(self._columns.__getitem__, addresses), np.intp)
        replies, left, _, _, to_head, _ = self._counts
        is_error, is_timed = answers["id"] != ECHOED, answers["reply_hop_limit"] > 0
        np.add.at(replies, columns[is_error], 1)
        heads = columns + to_head[columns]
        np.subtract.at(left, heads[is_error], 1)
        due = columns[left[heads] <= 0].tolist()
        timed = columns[is_timed], answers[is_timed]
        due += self._positions.record(*timed, np.array(self._tight_listed))
        due += self._steps.record(columns[hops := is_error & is_timed], answers["flow_hop"][hops])
        self.revisit(self._addresses[column] for column in due)
        self._describe(*timed)

    def _describe(self, columns: Columns, answers: NDArray[np.void]) -> None:
        """Pass on the traits that these replies show."""
        add, known = self._identities.add_traits, self._counts[3]
        is_echo, starts = answers["id"] == ECHOED, traits.starts(answers["reply_hop_limit"])
        echoes = answers[is_echo][["responder", "vantage", "reply_hop_limit"]]
        for address, landmark, reply_hop_limit in echoes.tolist():
            add(address, traits.echo(landmark, reply_hop_limit))
        is_new = ~is_echo & (known[columns] & starts == 0)
        np.bitwise_or.at(known, columns[is_new], starts[is_new])
        for column in np.unique(columns[is_new]).tolist():
            add(self._addresses[column], known.item(column))

    def revisit(self, addresses: Iterable[Address]) -> None:
        self._due |= dict.fromkeys(addresses)

    def look(self, effort: float) -> tuple[dict[Address, Address | None], dict[Address, Standing]]:
        """Changes in hosts, and the standing of each identity that was due."""
        identities, due = self._identities, list(islice(self._due, round(effort * LOOKS_PER_CALL)))
        for address in due:
            del self._due[address]
        # Identities stand still during one call, and a hub is many others' candidate.
        self._columns_of, self._weight = cache(self._find_columns), cache(self._find_weight)
        looked = {each: self._weigh(each) for each in dict.fromkeys(map(identities.name_of, due))}
        changed: dict[Address, Address | None] = {}
        standings = {}
        for identity, columns in looked.items():
            if not columns or identities.is_listed(identity):
                continue
            position, replies = self._positions.of(columns), self._counts[0, columns].sum()
            host, standings[identity] = self._judge(identity, columns, position)
            if self.heard_before and replies < min(self._replies_before(identity), BUSY_REPLIES):
                host, standings[identity] = self._as_before(identity, host, standings[identity])
            if host and host != self._hosts.get(identity):
                changed[identity] = self._hosts[identity] = host
            elif (
                not host
                and (former := self._hosts.get(identity))
                and (
                    replies >= LOCATED_REPLIES
                    or identities.are_apart(identity, identities.name_of(former))
                )
            ):
                changed[identity] = None
                self._due[self._hosts.pop(identity)] = None  # which it may merely have outgrown
            # Only its head can take a family to another, and that may be seldom asked.
            if host and (head := self._last_unlisted(identity)) not in looked:
                self._due[head] = None
        return changed, standings

    def _replies_before(self, identity: Address) -> int:
        return sum([self.heard_before[each] for each in self._identities.members(identity)])

    def _as_before(
        self, identity: Address, host: Address | None, standing: Standing
    ) -> tuple[Address | None, Standing]:
        """Places and steps die with a keeper. So its verdicts stand until its successor has heard
        as much. On less, a hub's pieces would seem strangers, and strangers would seem pieces."""
        identities, name = self._identities, self._former_names.get(identity, identity)
        was, former = self._former.get(name), self._hosts.get(identity, name)
        if (other := identities.name_of(former)) == identity:
            if host and was and was.is_located and not identities.is_listed(host):
                host = None
        elif identity not in self._hosts_of(other) and not identities.are_apart(identity, other):
            host = former
        if was:
            standing = standing._replace(
                is_located=standing.is_located or was.is_located,
                is_adrift=standing.is_adrift or was.is_adrift,
                vicinity=was.vicinity,
                beside=(*dict.fromkeys(standing.beside + was.beside),),
            )
        return host, standing

    def _weigh(self, identity: Address) -> list[int]:
        """Set its next look, and return its columns, the busiest first."""
        replies, left, weights, _, to_head, _ = self._counts
        columns = sorted(self._columns_of(identity), key=replies.item, reverse=True)
        total = sum(map(replies.item, columns))
        step = min(2 * total, max(LONG_STEP, int(LEAST_GROWTH * total))) + 1
        for column in columns:
            left[column], weights[column], to_head[column] = step, total, columns[0] - column
        return columns

    def _judge(
        self, identity: Address, columns: list[int], position: Position
    ) -> tuple[Address | None, Standing]:
        identities, weight = self._identities, self._weight(identity)
        host, is_alone, is_lodger = None, True, False
        is_explored, is_egress = self._is_explored(identity), identities.may_be_egresses(identity)
        # Failing a busier host, it stays in its family, or takes that to a listed router.
        heads = {self._hosts_of(each)[-1] for each in identities.members(identity)}
        outgrown, listed = list[Address](), list[Address]()
        near = self._positions.near(position)
        for other, is_alike in self._in_its_place(identity, columns, position, near):
            if identities.are_apart(identity, other):
                continue
            is_alone = False
            if identity in self._hosts_of(other):  # or its family would never join another
                continue
            egresses = is_egress + identities.may_be_egresses(other)
            # Not every egress shows as one. But two busy routers must not share on less evidence.
            is_likely = weight < BUSY_REPLIES or all(map(identities.signals_of, (identity, other)))
            is_kindred = is_alike or egresses + (position.is_echoed and is_likely) >= 2
            if position.is_echoed and not is_kindred:
                is_kindred = self._may_balance_by_source(identity, other)
            is_listed, is_small = identities.is_listed(other), 2 * self._weight(other) < weight
            if is_small and not is_listed:  # pieces grow side by side
                outgrown += [other] * (is_kindred and self._hosts_of(other)[-1] in heads)
                continue
            may_lodge = not is_kindred and self._may_lodge(identity, other)
            if is_listed:  # it may be very tight, so it takes more than a lack of evidence
                is_kindred |= position.is_echoed and not (is_explored or may_lodge)
                listed += [other] * (is_kindred and not identities.are_strangers(identity, other))
                continue
            # A busy last hop sets the round's time, and its own faces are soon tied by votes.
            if may_lodge and self._counts[0, self._columns_of(other)].sum() >= EXPLORED_REPLIES:
                continue
            if is_kindred or not (is_explored and self._is_explored(other)):
                # A stranger may lead to the same loopback. It serves if there is no other.
                is_stranger = identities.are_strangers(identity, other)
                if not (host and is_stranger):
                    host, is_lodger = other, may_lodge
                if not is_stranger:
                    break
        host = host or next(iter(outgrown + listed), None)
        is_whole = is_explored and identities.has_aliases(identity)
        is_placed = is_explored and position.is_comparable and identities.leads_on(identity)
        leads_on = any(map(self._steps.after.get, columns))
        is_located = position.is_comparable or weight * (1 + leads_on) >= LOCATED_REPLIES
        is_settled = is_whole or (is_alone and (position.is_echoed or is_placed))
        is_adrift = not position.is_echoed and self._is_dead_end(columns)
        may_be_egress = is_egress or (position.is_echoed and identities.may_hide_egresses(identity))
        first = self._vicinities.place(columns, position, near, may_be_egress and not is_whole)
        return host, Standing(
            position.seen_by,
            is_located,
            is_settled,
            is_whole,
            is_lodger,
            is_adrift,
            vicinity=self._addresses[first],
            beside=() if is_whole else self._listed_beside(identity, position),
            is_elusive=is_egress or not position.is_echoed,
            kind=kind(identities.signals_of(identity)),
        )

    def _listed_beside(self, identity: Address, position: Position) -> tuple[Address, ...]:
        """Without Echoes, most addresses seem to lie beside some router. Only tight ones count."""
        identities, positions = self._identities, self._positions
        if position.is_echoed:
            there = positions.echoing_alike(position, np.array(self._listed))
        elif self._tight_listed:
            there = np.array(self._tight_listed)
            there = there[~positions.are_echoed(there)]
            there = there[positions.votes(position, there) > 0]
        else:
            return ()
        names = dict.fromkeys(identities.name_of(self._addresses[each]) for each in there)
        alike = (each for each in names if identities.are_alike(identity, each))
        if position.is_echoed:
            alike = (
                it for it in alike if self._is_telling(it) or identities.are_close(identity, it)
            )
        return tuple(each for each in alike if not identities.are_apart(identity, each))

    def _may_balance_by_source(self, *identities: Address) -> bool:
        """Other vantages take other links of a bundle, so only next routers part them, and only
        once those of both have shown."""
        one, other = map(self._columns_of, identities)
        a, b = self._next_routers(one), self._next_routers(other)
        return not ((a and b and a.isdisjoint(b)) or self._positions.share_a_vantage(one, other))

    def _may_lodge(self, identity: Address, host: Address) -> bool:
        """A site's last hops lead nowhere but back, follow few routers and have vantages in common.
        A hub's many pieces do not."""
        steps, columns = self._steps, self._columns_of(identity)
        before = {near for far in columns for near in steps.before[far]}
        routers = {self._identities.name_of(self._addresses[near]) for near in before}
        onward = set(self._onward(columns))
        if len(routers) > MOST_UPLINKS or (onward and not onward < before):
            return False
        return self._positions.share_a_vantage(columns, self._columns_of(host))

    def _in_its_place(
        self, identity: Address, columns: list[int], position: Position, near: Columns
    ) -> Iterator[tuple[Address, bool]]:
        """Those that forward alike, and then those that most common vantages see there."""
        identities, positions = self._identities, self._positions
        if not is_identity(identity):
            return
        # A loop's faces and the ends of long branches seem further away than their router.
        for other in self._others(identity, self._forwarding_alike(columns)):
            if not positions.echo_apart(position, self._columns_of(other)):
                yield other, True
        beside = self._steps.beside(columns)
        for other in self._others(identity, self._lying_alike(columns[0], position, near)):
            if not beside.isdisjoint(self._columns_of(other)):
                continue
            agreed, common = positions.compare(position, self._columns_of(other))
            if 2 * agreed >= common and (
                (agreed >= self._sure and (not position.is_echoed or self._is_telling(other)))
                or not beside.isdisjoint(self._steps.beside(self._columns_of(other)))
                or identities.are_close(identity, other)
            ):
                yield other, False
        # Without Echoes, nothing places what other vantages see, until their links meet.
        for other in (
            () if position.is_echoed else self._others(identity, self._converging(columns))
        ):
            theirs = self._columns_of(other)
            if not (positions.is_echoed(theirs) or positions.share_a_vantage(columns, theirs)):
                yield other, False

    def _is_telling(self, other: Address) -> bool:
        """Whether to heed Echoes like its own, with nothing else in common."""
        return len(self._addresses) < FEW_ADDRESSES or other in self._tight

    def _converging(self, columns: list[int]) -> list[int]:
        """Addresses that lead to its next routers by any link, the busiest first."""
        routers = islice(self._next_routers(columns), CANDIDATES)
        fars = [far for router in routers for far in self._columns_of(router)[:COMPARED_STEPS]]
        nears = {near: None for far in fars for near in self._steps.before[far]}
        return sorted(nears, key=self._counts[2].item, reverse=True)

    def _next_routers(self, columns: list[int]) -> KeysView[Address]:
        addresses = (self._addresses[far] for far in self._onward(columns))
        return dict.fromkeys(map(self._identities.name_of, addresses)).keys()

    def _forwarding_alike(self, columns: list[int]) -> list[int]:
        """Addresses of identities that lead to several of its next ones, the busiest first."""
        steps, name_of = self._steps, self._identities.name_of
        onward = self._onward(columns)
        shared: Counter[Address] = Counter()
        members: dict[Address, int] = {}
        for far in onward:
            members |= (before := {name_of(self._addresses[n]): n for n in steps.before[far]})
            shared.update(before.keys())
        # Two hubs may well have some neighbours' loopbacks, or an exchange, in common.
        is_busy = self._counts[2, columns[0]] >= BUSY_REPLIES
        least = len(onward) / 2 if is_busy else min(len(onward) / 2, SHARED_STEPS)
        alike = [members[other] for other, count in shared.items() if count >= least]
        return sorted(alike, key=self._counts[2].item, reverse=True)

    def _lying_alike(self, column: int, position: Position, near: Columns) -> list[int]:
        """Busier ones of its own block first, then the surest, and of those the busiest. Small ones
        will find this one themselves."""
        weights = self._counts[2]
        near = near[weights[near] >= min(weights[column] / 2, LINKED_REPLIES)]
        votes = self._positions.votes(position, near)
        order = np.lexsort((-weights[near], -np.minimum(votes, self._sure)))
        near, blocks = near[order[votes[order] >= 0]], self._counts[5]
        is_senior = (blocks[near] == blocks[column]) & (weights[near] > weights[column])
        return [*near[is_senior].tolist(), *near[~is_senior].tolist()]

    def _others(self, identity: Address, columns: list[int]) -> Iterator[Address]:
        """Their identities, until a few are outside its family."""
        identities, found, outside = self._identities, {identity}, 0
        listed: set[Address] = set()
        for other in (identities.name_of(self._addresses[each]) for each in columns):
            if other in found or not is_identity(other):
                continue
            if identities.is_listed(other):  # these must not crowd the others out
                if other not in listed and len(listed) < CANDIDATES:
                    listed.add(other)
                    yield other
                continue
            found.add(other)
            is_outside = identity not in self._hosts_of(other)
            if is_outside or len(found) <= CANDIDATES:
                yield other
            if (outside := outside + is_outside) == CANDIDATES:
                return

    def _hosts_of(self, identity: Address) -> list[Address]:
        chain: dict[Address, None] = {}
        while identity not in chain:
            chain[identity] = None
            if host := self._hosts.get(identity):
                identity = self._identities.name_of(host)
        return list(chain)

    def _last_unlisted(self, identity: Address) -> Address:
        return [it for it in self._hosts_of(identity) if not self._identities.is_listed(it)][-1]

    def _is_explored(self, identity: Address) -> bool:
        identities, weight = self._identities, self._weight(identity)
        if weight < LINKED_REPLIES or identities.has_aliases(identity):
            return weight >= LINKED_REPLIES
        columns = self._columns_of(identity)
        if not identities.leads_on(identity) or self._is_dead_end(columns):
            return weight >= EXPLORED_REPLIES
        return weight >= LINKED_REPLIES * len(self._onward(columns))

    def _is_dead_end(self, columns: list[int]) -> bool:
        """It leads nowhere, or only round a loop."""
        before = {near for far in columns for near in self._steps.before[far]}
        return before.issuperset(self._onward(columns))

    def _onward(self, columns: list[int]) -> list[int]:
        onward = {far: None for near in columns for far in self._steps.after[near]}
        return list(onward)[:COMPARED_STEPS]

    def _find_columns(self, identity: Address) -> list[int]:
        members = self._identities.members(identity)
        return [self._columns[each] for each in members if each in self._columns]

    def _find_weight(self, identity: Address) -> int:
        return max(map(self._counts[2].item, self._columns_of(identity)), default=0)
