"""Pieces that no vote merges, as they were found at overrun routers."""

from itertools import count, pairwise

import numpy as np
import pytest

from hopfleet.aliases.hosts import (
    BUSY_REPLIES,
    EXPLORED_REPLIES,
    Hosts,
    Standing,
)
from hopfleet.aliases.identities import Identities
from hopfleet.budget._calendar import pack_answers
from hopfleet.core.addresses import parse
from hopfleet.core.bookings import ANSWER, ECHOED
from hopfleet.core.findings import Signals
from hopfleet.core.job import Budget, Router
from tests.support.known import known_issue


def end(name, link, side):
    return parse(f"2001:db8:{name}:{link:x}::{side}")


class Sketch:
    """The `listed` routers stay whole, so that only the others' pieces are in question."""

    def __init__(self, last_hosts=(), **listed):
        routers = [Router(name, tuple(found), Budget()) for name, found in listed.items()]
        self.identities, self.known, self.hosts, self.located = (
            Identities(routers),
            {},
            dict(last_hosts),
            {},
        )
        self._search, self._flows = (
            Hosts(self.identities, 8, dict(last_hosts)),
            count(1),
        )

    def hear(self, *addresses, vantages=range(3), hops=9, rtt_s=0.05, replies=20, start=64):
        """Each vantage is a hop further away than the one before."""
        turn = [(0, a, v, False, rtt_s / 2, start - hops - v) for v in vantages for a in addresses]
        self._tell(turn * replies)

    def path(self, *addresses):
        for near, far in pairwise(addresses):
            self.identities.add_step(near, far)
        self.flow(*addresses)

    def flow(self, *addresses):
        """They answer one flow in a row. The vantage sees them all alike, and so parts none."""
        first = 100 * next(self._flows)
        self._tell([(0, a, 7, False, 0.01, 60, first + n) for n, a in enumerate(addresses)])

    def echo(self, address, hops=9):
        self._tell([(ECHOED, address, n, False, 0.02, 64 - hops - n) for n in range(3)])

    def _tell(self, answers):
        self._search.hear(np.frombuffer(pack_answers(answers), ANSWER))

    def booked(self, address):
        """The identities at which a probe for the address is booked."""
        self.known |= self.identities.settle()
        for _ in range(2):  # the first of a wave finds the others only at its next look
            self._search.revisit(self.located)
            hosts, located = self._search.look(1)
            self.hosts |= hosts
            self.located |= located
        chain = [self.known.get(address, address)]
        while (host := self.hosts.get(chain[-1])) and host not in chain:
            chain.append(host)
        return chain

    def share(self, *addresses):
        return bool(set.intersection(*(set(self.booked(each)) for each in addresses)))


def bundles_before_a_two_faced_router():
    """Three bundles of 8 lead into a hub. The far ends of its links are seen too, and nothing
    follows it but addresses that any router could lead to."""
    far_ends = {name: [end(name, link, 2) for link in range(8)] for name in "abc"}
    faces = [end("f", link, 1) for link in range(4)]
    sketch = Sketch(**far_ends, next=faces)
    hub = [end(name, link, 1) for name in "abc" for link in range(8)]
    for name in "abc":
        for link in range(8):
            for face in faces:
                sketch.path(far_ends[name][link - 1], end(name, link, 1), face)
    for vantage, address in enumerate(hub):
        sketch.hear(address, vantages=[vantage // 8])
    return sketch, hub


def test_the_pieces_of_a_hub_are_all_booked_at_one_identity():
    sketch, hub = bundles_before_a_two_faced_router()
    booked = [sketch.booked(address) for address in hub]
    assert len({identities[0] for identities in booked}) > 8
    assert sketch.share(*hub)


def two_ways_into_silence():
    before, left, right = (end(name, 0, 1) for name in "abc")
    sketch = Sketch()
    for link, middle in enumerate([left, right]):
        sketch.path(before, middle)
        sketch.identities.add_step(middle, end("d", link, 1), gap=1)
    sketch.hear(left, right)
    return sketch, left, right


def test_pieces_share_a_host_if_most_of_their_ways_lead_past_one_silent_router():
    sketch, pieces = Sketch(), [end("a", link, 1) for link in range(6)]
    for link, piece in enumerate(pieces):
        sketch.path(end("b", 0, 1), piece, end("e", link, 1))
        for way_out in range(3):
            sketch.identities.add_step(piece, end("d", way_out, 1), gap=1)
    sketch.hear(*pieces, replies=EXPLORED_REPLIES)
    assert sketch.share(*pieces)


def test_routers_that_alias_probes_tell_apart_are_no_hosts():
    sketch, left, right = two_ways_into_silence()
    assert sketch.share(left, right)
    sketch.identities.add_signals(left, Signals.COUNTER, None)
    sketch.identities.add_signals(right, Signals.RANDOM_IDS, None)
    assert not sketch.share(left, right)


def test_the_branches_of_a_diamond_are_no_pieces_once_they_are_explored():
    before, left, right = (end(name, 0, 1) for name in "abc")
    after = [end("d", 0, 1), end("e", 0, 1)]
    sketch = Sketch(after=after)
    sketch.path(before, left, after[0])
    sketch.path(before, right, after[1])
    sketch.hear(left, right, replies=3)
    assert sketch.share(left, right)
    sketch.hear(left, right)
    assert not sketch.share(left, right)


def test_the_egresses_of_a_router_stay_together_however_well_they_are_explored():
    sketch, egresses = Sketch(), [end(f"a{link}", 0, 1) for link in range(3)]
    for link, egress in enumerate(egresses):
        sketch.path(end(f"c{link}", 0, 1), egress, end(f"a{link}", 0, 2))
    sketch.hear(*egresses, replies=EXPLORED_REPLIES)
    assert sketch.share(*egresses) and not any(it.is_settled for it in sketch.located.values())


def test_routers_in_other_places_are_settled():
    sketch, routers = Sketch(), [end("a", link, 1) for link in range(3)]
    places = {}, {"hops": 8}, {"rtt_s": 0.08}
    for link, (router, place) in enumerate(zip(routers, places, strict=True)):
        sketch.path(router, end("b", link, 1))
        sketch.hear(router, vantages=range(5), **place)
    assert [sketch.booked(router) for router in routers] == [[router] for router in routers]
    assert all(sketch.located[router].is_settled for router in routers)


def test_a_router_that_few_vantages_see_is_not_settled():
    sketch, router = Sketch(), end("a", 0, 1)
    sketch.path(router, end("b", 0, 1))
    sketch.hear(router, replies=EXPLORED_REPLIES)
    assert sketch.booked(router) == [router]
    assert sketch.located[router] == Standing(4 / 8, is_located=True, vicinity=router)


def test_an_ingress_finds_its_router_before_any_link_is_proved():
    sketch, hub, new, onward = Sketch(), *(end(name, 0, 1) for name in "abc")
    sketch.hear(hub, vantages=[0])
    sketch.flow(hub, onward)
    sketch.flow(new, onward)
    assert sketch.booked(new) == [new, hub]


def test_echoes_compare_addresses_that_no_vantage_has_seen_both_of():
    sketch, hub, piece, other = Sketch(), *(end(name, 0, 1) for name in "abc")
    for vantage, (address, hops) in enumerate([(hub, 9), (piece, 9), (other, 7)]):
        sketch.hear(address, vantages=[vantage], replies=5)
        sketch.echo(address, hops)
    assert sketch.share(hub, piece) and not sketch.share(hub, other)
    assert sketch.located[other].is_located


def test_pieces_that_forward_alike_may_reply_by_different_ways():
    sketch, hub = bundles_before_a_two_faced_router()
    for n, address in enumerate(hub):
        sketch.hear(address, vantages=range(3, 8), hops=5 + n % 3, replies=EXPLORED_REPLIES)
    assert sketch.share(*hub)


def test_an_egress_that_is_merged_into_another_router_is_still_booked_at_its_own():
    sketch, before = Sketch(), [end("c", link, 1) for link in range(4)]
    for link, near in enumerate(before):
        sketch.path(near, end("e", link, 1))  # so that these are four routers
        for egress in range(3):
            sketch.path(near, end("a", egress, 1), end("a", egress, 2))
    stray, other = end("a", 9, 1), end("b", 0, 1)
    for near in before:
        sketch.path(near, stray)
    for link in range(6):
        sketch.path(stray, end("d", link, 1))
        sketch.path(other, end("d", link, 1))
    sketch.hear(stray, *(end("a", egress, 1) for egress in range(3)), replies=EXPLORED_REPLIES)
    assert sketch.booked(stray)[0] == sketch.booked(other)[0] != sketch.booked(end("a", 0, 1))[0]
    assert sketch.share(stray, end("a", 0, 1))


def test_two_last_hops_whose_prefixes_loop_are_no_egresses_of_one_router():
    sketch, edges = Sketch(), [end("a", link, 2) for link in range(2)]
    for link, edge in enumerate(edges):
        sketch.path(end("b", 0, 1), edge, end("a", link, 1), edge)
    sketch.hear(*edges, replies=EXPLORED_REPLIES)
    assert not sketch.share(*edges)


def test_two_busy_hubs_in_one_place_may_have_some_next_addresses_in_common():
    sketch, hubs = Sketch(), [end("a", link, 1) for link in range(2)]
    for name, hub in zip("bc", hubs, strict=True):
        for link in range(16):
            (sketch.path if link > 1 else sketch.flow)(hub, end(name if link > 1 else "d", link, 1))
    sketch.hear(*hubs, replies=50)
    assert sketch.share(*hubs) and sketch.booked(hubs[0])[0] != sketch.booked(hubs[1])[0]
    sketch.hear(*hubs, replies=BUSY_REPLIES)
    assert not sketch.share(*hubs)


def test_the_last_rounds_pieces_stay_together_until_this_round_has_explored_them():
    host, piece = end("a", 0, 1), end("a", 1, 1)
    sketch = Sketch({piece: host})
    sketch.hear(host, piece)
    assert sketch.share(host, piece)


def test_a_busy_piece_that_does_not_show_as_an_egress_stays_with_one_that_does():
    sketch, egress, piece = Sketch(), end("a", 0, 1), end("a", 1, 1)
    sketch.path(egress, end("a", 0, 2))
    sketch.path(piece, end("b", 0, 1))
    for address in egress, piece:
        sketch.identities.add_signals(address, Signals.COUNTER, None)
        sketch.echo(address)
    sketch.hear(egress, piece, replies=BUSY_REPLIES)
    assert sketch.share(egress, piece)


def test_a_busy_last_hop_does_not_share_its_slots_with_its_site():
    sketch, busy, small = Sketch(), end("a", 0, 1), end("a", 1, 1)
    sketch.hear(busy, small)
    assert sketch.share(busy, small)
    sketch.hear(busy, replies=EXPLORED_REPLIES)
    assert not sketch.share(busy, small)


def two_before_a_loopback():
    sketch, left, right = Sketch(), end("a", 0, 1), end("b", 0, 1)
    for each in left, right:
        sketch.identities.add_step(each, end("c", 0, 1))
    assert sketch.booked(left)[0] == sketch.booked(right)[0]
    return sketch, left, right


@pytest.mark.parametrize(("start", "is_parted"), [(64, False), (128, True), (255, True)])
def test_errors_that_start_with_another_hop_limit_undo_a_weak_merge(start, is_parted):
    sketch, left, right = two_before_a_loopback()
    sketch.hear(left)
    sketch.hear(right, hops=12, start=start)
    assert (sketch.booked(left)[0] != sketch.booked(right)[0]) == is_parted


@pytest.mark.parametrize("echoes_first", [True, False])
@pytest.mark.parametrize("hops", [9, 12, None])
@pytest.mark.parametrize("signals", [Signals.RANDOM_IDS, Signals.OWN_SOURCE, 0])
def test_other_echoes_and_other_signals_undo_a_weak_merge_only_together(
    signals, hops, echoes_first
):
    sketch, left, right = two_before_a_loopback()
    for is_echo in echoes_first, not echoes_first:
        for address, its_hops, its_signals in (left, 9, Signals.RANDOM_IDS), (right, hops, signals):
            if not is_echo:
                sketch.identities.add_signals(address, its_signals, None)
            elif its_hops:
                sketch.echo(address, its_hops)
            is_parted = sketch.booked(left)[0] != sketch.booked(right)[0]
    assert is_parted == (hops != 9 and signals != Signals.RANDOM_IDS)


def test_many_common_successors_outweigh_unlike_replies():
    sketch, left, right = two_before_a_loopback()
    for link in range(1, 12):
        for each in left, right:
            sketch.identities.add_step(each, end("c", link, 1))
    sketch.hear(left)
    sketch.hear(right, start=255)
    assert sketch.booked(left)[0] == sketch.booked(right)[0]


@pytest.mark.parametrize("is_hub_known", [True, False])
def test_a_stranger_that_forwards_alike_is_a_host_only_if_there_is_no_other(is_hub_known):
    sketch, (piece, stranger, hub, loopback) = Sketch(), (end(name, 0, 1) for name in "abcd")
    for address, hops, signals, replies in [
        (stranger, 12, Signals.RANDOM_IDS, 90),
        (piece, 9, 0, 2),
        *[(hub, 9, 0, 50)] * is_hub_known,
    ]:
        sketch.echo(address, hops)
        sketch.hear(address, hops=hops, replies=replies)
        sketch.identities.add_signals(address, signals, None)
    for each in piece, stranger:
        sketch.flow(each, loopback)
    assert sketch.booked(piece) == [piece, hub if is_hub_known else stranger]


@pytest.mark.parametrize(
    "wholly", [False, pytest.param(True, marks=known_issue("Routers that have become one"))]
)
def test_pieces_with_equal_echoes_share_until_their_counters_are_compared(wholly):
    sketch, pieces = Sketch(), [end(name, 0, 1) for name in "ab"]
    for vantage, piece in enumerate(pieces):
        sketch.path(piece, end(f"c{vantage}", 0, 1))
        sketch.echo(piece)
        sketch.hear(piece, vantages=[vantage], replies=EXPLORED_REPLIES)
    sketch.booked(pieces[0])
    assert {sketch.located[piece].vicinity for piece in pieces} == {pieces[0]}
    assert not wholly or sketch.share(*pieces)


def test_two_halves_with_aliases_of_their_own_share_while_no_step_has_shown():
    """A warm round asks few flows at two hops in a row."""
    sketch, halves = Sketch(), [[end(name, link, 1) for link in range(2)] for name in "ab"]
    for vantage, half in enumerate(halves):
        sketch.identities.add_signals(half[0], Signals.COUNTER, half[1])
        sketch.echo(half[0])
        sketch.hear(half[0], vantages=[vantage], replies=EXPLORED_REPLIES)
    assert sketch.share(halves[0][0], halves[1][0])


@pytest.mark.parametrize("is_small", [True, False])
def test_in_a_large_network_equal_echoes_alone_make_a_vicinity_and_no_host(monkeypatch, is_small):
    monkeypatch.setattr("hopfleet.aliases.hosts.FEW_ADDRESSES", 3 if is_small else 2)
    sketch, one, other = Sketch(), end("a", 0, 1), end("b", 0, 1)
    for vantage, address in enumerate([one, other]):
        sketch.hear(address, vantages=[vantage])
        sketch.echo(address)
    assert sketch.share(one, other) == is_small
    assert sketch.located[one].vicinity == sketch.located[other].vicinity
