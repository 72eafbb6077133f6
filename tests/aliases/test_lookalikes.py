"""Pieces that no vote merges, as they were found at overrun routers."""

from itertools import pairwise

from hopfleet.aliases import identities as module
from hopfleet.aliases.identities import Identities
from hopfleet.core.addresses import parse
from hopfleet.core.findings import Signals
from hopfleet.core.job import Budget, Router


def end(name, link, side):
    return parse(f"2001:db8:{name}:{link:x}::{side}")


class Sketch:
    """The `listed` routers stay whole, so that only the others' pieces are in question."""

    def __init__(self, **listed):
        routers = [Router(name, tuple(found), Budget()) for name, found in listed.items()]
        self.identities, self.known, self.hosts = Identities(routers), {}, {}

    def path(self, *addresses):
        for near, far in pairwise(addresses):
            self.identities.add_step(near, far)

    def booked(self, address):
        """The identities at which a probe for the address is booked."""
        self.known |= self.identities.settle()
        for _ in range(50):
            self.hosts |= self.identities.find_hosts()
        identity = self.known.get(address, address)
        return [each for each in (identity, self.hosts.get(identity)) if each]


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
    return sketch, hub


def test_the_pieces_of_a_hub_are_all_booked_at_one_identity():
    sketch, hub = bundles_before_a_two_faced_router()
    booked = [sketch.booked(address) for address in hub]
    assert len({identities[0] for identities in booked}) > 8
    assert len({identities[-1] for identities in booked}) == 1


def test_a_search_in_many_small_steps_finds_the_same(monkeypatch):
    whole, hub = bundles_before_a_two_faced_router()
    expected = [whole.booked(address) for address in hub]
    monkeypatch.setattr(module, "SEARCH_WORK_PER_CALL", 200)
    sketch, _ = bundles_before_a_two_faced_router()
    assert sketch.identities.find_hosts() == {}
    assert [sketch.booked(address) for address in hub] == expected


def two_ways_into_silence():
    before, left, right = (end(name, 0, 1) for name in "abc")
    sketch = Sketch()
    for link, middle in enumerate([left, right]):
        sketch.path(before, middle)
        sketch.identities.add_step(middle, end("d", link, 1), gap=1)
    return sketch, left, right


def test_a_host_is_dropped_once_each_leads_to_an_address_of_its_own():
    sketch, left, right = two_ways_into_silence()
    assert sketch.booked(right) == [right, left]
    sketch.path(left, end("1", 0, 1))
    sketch.path(right, end("2", 0, 1))
    assert (sketch.booked(left), sketch.booked(right)) == ([left], [right])


def test_pieces_share_a_host_if_most_of_their_ways_lead_past_one_silent_router():
    sketch, pieces = Sketch(), [end("a", link, 1) for link in range(6)]
    for link, piece in enumerate(pieces):
        sketch.path(end("b", 0, 1), piece, end("e", link, 1))
        for way_out in range(3):
            sketch.identities.add_step(piece, end("d", way_out, 1), gap=1)
    assert len({sketch.booked(piece)[-1] for piece in pieces}) == 1


def test_routers_that_alias_probes_tell_apart_are_no_hosts():
    sketch, left, right = two_ways_into_silence()
    sketch.identities.add_signals(left, Signals.COUNTER, None)
    sketch.identities.add_signals(right, Signals.RANDOM_IDS, None)
    assert sketch.booked(right) == [right]


def test_the_branches_of_a_diamond_are_no_pieces():
    before, left, right = (end(name, 0, 1) for name in "abc")
    after = [end("d", 0, 1), end("e", 0, 1)]
    sketch = Sketch(after=after)
    sketch.path(before, left, after[0])
    sketch.path(before, right, after[1])
    assert (sketch.booked(left), sketch.booked(right)) == ([left], [right])


def test_a_router_that_answers_from_its_egress_is_booked_twice():
    sketch, before = Sketch(), end("c", 0, 1)
    for link in range(3):
        sketch.path(before, end("a", link, 1), end("a", link, 2))
    identity, host = sketch.booked(end("a", 0, 1))
    assert identity == host
    assert sketch.booked(before) == [before]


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
    identity, host = sketch.booked(stray)
    assert identity == sketch.booked(other)[0]
    assert host == sketch.booked(end("a", 0, 1))[0] != identity
