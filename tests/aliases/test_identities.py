import random
from collections import Counter, defaultdict
from itertools import pairwise, product

import pytest
from hypothesis import given, settings
from hypothesis import strategies as st

from hopfleet.aliases import identities as module
from hopfleet.aliases.identities import Identities
from hopfleet.core.addresses import parse
from hopfleet.core.findings import Signals
from hopfleet.core.job import Budget, Router
from hopfleet.lab.emulator import SIZES, generate


def links(name, count):
    """Interfaces that each lie in a /64 of their own."""
    return [parse(f"2001:db8:{name}:{n:x}::1") for n in range(count)]


class Follower:
    """Keeps what `resolve` says, as the keeper does."""

    def __init__(self, inventory=()):
        self.identities = Identities(inventory)
        self.known = {}

    def steps(self, nears, fars):
        for near, far in product(nears, fars):
            self.identities.add_step(near, far)

    def settle(self):
        self.known |= self.identities.settle()

    def of(self, addresses):
        self.settle()
        return {self.known.get(address, address) for address in addresses}

    def keeps_apart(self, routers):
        """Whether each list of addresses is one identity, and no two share it."""
        found = [self.of(addresses) for addresses in routers]
        return all(len(one) == 1 for one in found) and len(set.union(*found)) == len(routers)


def routers_with_own_links(follower, count, successors=4):
    routers = [links(f"a{n:x}", 5) for n in range(count)]
    for n, ingress in enumerate(routers):
        follower.steps(ingress, links(f"b{n:x}", successors))
    return routers


@pytest.mark.parametrize("seed", range(5))
def test_forty_interfaces_that_answer_no_alias_probe_merge_within_300_traces(seed):
    rng, follower = random.Random(seed), Follower()
    ingress, onward = links("a", 40), links("b", 40)
    for trace in range(300):
        follower.identities.add_step(rng.choice(ingress), rng.choice(onward))
        if trace % 25 == 0:
            follower.settle()
    assert len(follower.of(ingress)) == 1


def test_a_loopback_does_not_join_its_neighbours():
    follower = Follower()
    loopback = links("c", 1)
    routers = [links(f"a{n:x}", 5) for n in range(12)]
    follower.steps([address for router in routers for address in router], loopback)
    assert len(follower.of(address for router in routers for address in router)) == 1
    assert follower.keeps_apart(routers_with_own_links(follower, 12))


@pytest.mark.parametrize("lan_first", [False, True])
def test_an_exchange_lan_does_not_join_its_members(lan_first):
    follower = Follower()
    lan = [parse(f"2001:db8:1a::{n:x}") for n in range(1, 21)]
    routers = [links(f"a{n:x}", 5) for n in range(20)]
    if not lan_first:
        routers_with_own_links(follower, 20)
    for port, ingress in zip(lan, routers, strict=True):
        follower.steps(ingress, [other for other in lan if other != port])
        follower.settle()
    for n, port in enumerate(lan):
        follower.steps([port, *routers[n]], links(f"b{n:x}", 4))
    assert follower.keeps_apart([[port, *r] for port, r in zip(lan, routers, strict=True)])


def test_consecutive_loopbacks_are_no_link():
    follower = Follower()
    routers = routers_with_own_links(follower, 8)
    loopbacks = [parse(f"2001:db8:10::{n:x}") for n in range(2, 10)]
    for n, loopback in enumerate(loopbacks):
        follower.steps(routers[n], [loopback])
        follower.settle()
        follower.steps([loopback], links(f"c{n:x}", 4))
    assert follower.keeps_apart(routers + [[loopback] for loopback in loopbacks])


@pytest.mark.parametrize(
    "ends",
    [
        ("2001:db8:9::{}0", "2001:db8:9::{}1"),
        ("2001:db8:9::{}2", "2001:db8:9::{}3"),
        ("2001:db8:9::{}1", "2001:db8:9::{}2"),
        ("2001:db8:9:{}::1", "2001:db8:9:{}:21b:21ff:fe0a:1"),
    ],
)
def test_link_subnets_join_the_two_directions_of_a_border_router(ends):
    follower = Follower()
    ours, theirs = ([parse(end.format(n)) for n in range(1, 5)] for end in ends)
    follower.steps(ours[:2], theirs[2:])
    follower.steps(ours[2:], theirs[:2])
    assert follower.keeps_apart([ours, *([address] for address in theirs)])


def test_the_only_two_addresses_seen_of_a_pool_are_no_link():
    follower = Follower()
    ingress = [parse("2001:db8:9::1837"), parse("2001:db8:9::17a0")]
    follower.steps(ingress, links("b", 1))
    assert len(follower.of(ingress)) == 1


def test_a_router_that_answers_from_its_egress_is_known_by_its_predecessors():
    follower = Follower()
    egress, upstream = links("e", 10), routers_with_own_links(follower, 3)
    for address in egress:
        follower.steps([router[0] for router in upstream], [address])
        follower.steps([address], [address[:15] + b"\2"])
    assert follower.keeps_apart([egress, *upstream])


def test_egresses_toward_routers_that_hide_their_mates_still_join():
    follower = Follower()
    egress, upstream = links("e", 6), routers_with_own_links(follower, 3, successors=30)
    for address, loopback in zip(egress, links("f", 6), strict=True):
        follower.steps([router[0] for router in upstream], [address])
        follower.steps([address], [loopback])
        follower.settle()
    assert len(follower.of(egress)) == 1


def test_last_hops_that_loop_back_do_not_pass_for_one_egress():
    follower = Follower()
    last_hops = links("e", 6)
    follower.steps(links("a", 2), last_hops)
    for address in last_hops:
        follower.steps([address], [address[:15] + b"\2"])
        follower.steps([address[:15] + b"\2"], [address])
    assert follower.keeps_apart([[address] for address in last_hops])


def test_the_way_back_of_an_unclosed_loop_joins_the_router_before():
    follower = Follower()
    ingress, bundle = links("a", 2), links("e", 16)
    follower.steps(ingress, bundle)
    ways_back = [address[:15] + b"\2" for address in bundle]
    for address, back in zip(bundle, ways_back, strict=True):
        follower.steps([address], [back])
    assert len(follower.of(ingress + ways_back)) == 1


def test_an_address_that_leads_to_its_mate_as_others_do_is_no_egress():
    follower = Follower()
    ingress = links("a", 3)
    follower.steps(ingress, [ingress[0][:15] + b"\2"])
    assert len(follower.of(ingress)) == 1


def test_last_hops_of_one_prefix_are_one_router():
    follower = Follower()
    ingress = links("a", 40)
    for a, b in pairwise(ingress):
        follower.identities.add_siblings(a, b, True)
    assert len(follower.of(ingress)) == 1


def test_siblings_are_parallel_links_until_they_lead_different_ways():
    follower = Follower()
    branches = links("a", 4)
    for branch in branches[1:]:
        follower.identities.add_siblings(branches[0], branch, False)
    assert len(follower.of(branches)) == 1
    for branch, onward in zip(branches, links("b", 4), strict=True):
        follower.steps([branch], [onward])
    assert len(follower.of(branches)) == 4


def test_inventory_routers_never_merge_and_bear_their_first_address():
    one, other, unlisted = links("a", 3), links("b", 3), links("c", 1)
    follower = Follower([Router("1", tuple(one), Budget()), Router("2", tuple(other), Budget())])
    follower.steps(unlisted + one + other, links("d", 9))
    follower.identities.add_signals(one[1], Signals.COUNTER, other[1])
    follower.identities.add_siblings(one[2], other[2], True)
    assert follower.of(one) == {one[0]}
    assert follower.of(other) == {other[0]}
    assert follower.of(unlisted) < {one[0], other[0]}


def test_probed_aliases_stay_together_and_contrary_signals_undo_a_merge():
    follower = Follower()
    a, b, c = links("a", 3)
    follower.steps([a, b], links("b", 1))
    follower.steps([c], links("c", 9))
    assert follower.keeps_apart([[a, b], [c]])
    follower.identities.add_signals(b, Signals.RANDOM_IDS, None)
    follower.identities.add_signals(a, Signals.COUNTER, c)
    assert follower.keeps_apart([[a, c], [b]])


def test_remembered_identities_hold_at_once_and_are_checked_again():
    follower = Follower()
    routers = [links(f"a{n:x}", 5) for n in range(2)]
    follower.identities.remember(dict.fromkeys(routers[0] + routers[1], routers[0][0]))
    assert follower.of(routers[0] + routers[1]) == {routers[0][0]}
    assert follower.keeps_apart(routers_with_own_links(follower, 2, successors=40))


@pytest.mark.parametrize("text", ["::", "fe80::1", "::ffff:10.0.0.1"])
def test_addresses_that_name_no_router_merge_nothing(text):
    follower, nobody = Follower(), parse(text)
    a, b, far = links("a", 3)
    follower.steps([a, b], [nobody])
    follower.steps([a, nobody], [far])
    for address in a, b:
        follower.identities.add_siblings(address, nobody, True)
        follower.identities.add_signals(address, Signals.COMMON_SOURCE, nobody)
    assert follower.keeps_apart([[a], [b], [nobody]])


def test_a_growing_identity_keeps_its_name():
    follower = Follower()
    ingress = links("a", 20)
    follower.steps(ingress[:2], links("b", 2))
    name = follower.of(ingress[:2])
    for count, address in enumerate(ingress[2:], 3):
        follower.steps([address], links("b", count))
        assert follower.of(ingress[:count]) == name


def test_a_backlog_is_worked_off_in_parts_with_the_earliest_first(monkeypatch):
    monkeypatch.setattr(module, "WORK_PER_CALL", 2000)
    follower = Follower()
    routers = routers_with_own_links(follower, 50)
    follower.known |= follower.identities.resolve()
    assert len({follower.known.get(address, address) for address in routers[0]}) == 1
    assert not follower.known.keys() & routers[-1]
    assert follower.keeps_apart(routers)


ADDRESSES = [parse(f"2001:db8:0:{n // 6}::{n % 6}") for n in range(14)]
EVIDENCE = st.tuples(st.integers(0, 9), st.sampled_from(ADDRESSES), st.sampled_from(ADDRESSES))


@settings(max_examples=200, derandomize=True, deadline=None)
@given(st.lists(EVIDENCE, max_size=80))
def test_any_evidence_settles_to_a_partition_that_keeps_what_is_certain(evidence):
    listed = [ADDRESSES[:2], ADDRESSES[6:8]]
    follower = Follower([Router(str(a), tuple(a), Budget()) for a in listed])
    identities, aliases = follower.identities, []
    for kind, a, b in evidence:
        if kind < 5:
            identities.add_step(a, b)
        elif kind < 7:
            identities.add_siblings(a, b, kind == 6)
        elif kind == 7:
            identities.add_signals(a, b[15], b)
            aliases.append((a, b))
        elif kind == 8:
            identities.remember({a: b})
        else:
            follower.known |= identities.resolve()
    names = follower.of(ADDRESSES)
    assert follower.of(names) == names
    assert [follower.of(addresses) for addresses in listed] == [{a[0]} for a in listed]
    for pair in aliases:
        assert len(follower.of(pair)) == 1 or follower.of(pair) == {a[0] for a in listed}


@pytest.mark.parametrize("seed", [11, 12])
def test_hot_routers_of_an_emulated_network_are_whole_and_little_inflated(seed):
    network, follower = generate(SIZES["small"], seed), Follower()
    paths = [[hop.address for hop in path] for path in network.sample_paths[:1000]]
    for count, path in enumerate(paths):
        for near, far in pairwise(path):
            if near and far:
                follower.identities.add_step(near, far)
        if count % 20 == 0:
            follower.settle()
    fragments, budgets = defaultdict(Counter), Counter()
    for address, load in Counter(a for path in paths for a in path if a).items():
        (identity,) = follower.of([address])
        fragments[network.router_of(address)][identity] += load
        budgets[identity] += load
    hottest = sorted(fragments.values(), key=Counter.total, reverse=True)[:20]
    assert sum(max(parts.values()) / parts.total() for parts in hottest) / 20 > 0.95
    assert max(budgets.values()) < 1.5 * hottest[0].total()


def test_last_hops_that_loop_back_to_one_loopback_stay_apart():
    follower, gateway, last_hops = Follower(), links("c", 1), links("a", 3)
    follower.steps(gateway, last_hops)
    follower.steps(last_hops, gateway)
    assert follower.keeps_apart([[address] for address in last_hops])


def test_parallel_links_into_a_loop_are_one_router():
    follower, ingress = Follower(), links("a", 16)
    for near in ingress:
        mate = near[:-1] + b"\x02"
        follower.steps([*links("c", 1), mate], [near])
        follower.steps([near], [mate])
    for pair in pairwise(ingress):
        follower.identities.add_siblings(*pair, terminal=False)
    assert len(follower.of(ingress)) == 1
