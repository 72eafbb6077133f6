"""What an identity is allowed while it may be a piece of a larger router."""

import pytest

from hopfleet.aliases.hosts import Standing
from hopfleet.budget.routers import Routers
from hopfleet.core.job import Budget, Job, Router

HUB, PIECE, ALIAS = (bytes([0x20, n]) + bytes(14) for n in range(3))


@pytest.fixture
def routers():
    return Routers(Job(range(1_000), (), ()), 0.0)


def rate_of(router):
    return 1 / max(router.allowance_s, router.slot_s)


def test_a_proof_earns_the_full_share_and_a_long_queue_does_not(routers):
    routers.credit({HUB: 60})
    (hub := routers[HUB].router).queued = 10_000
    routers.review(hub)
    assert rate_of(hub) < 20
    routers.admit({HUB: Standing(is_whole=True)})
    assert rate_of(hub) == pytest.approx(50)


def test_pieces_that_different_vantages_see_divide_the_share(routers):
    routers.admit({HUB: Standing(0.8), PIECE: Standing(0.1)})
    assert [rate_of(routers[it].router) for it in (HUB, PIECE)] == pytest.approx([5 + 10, 5 + 5])


@pytest.mark.parametrize(("is_elusive", "first", "most"), [(False, 15, 30), (True, 5, 20)])
def test_a_cool_router_earns_what_would_fit_beside_its_other_pieces(
    routers, is_elusive, first, most
):
    routers.credit({HUB: 100_000})
    routers.admit({PIECE: Standing(is_located=True, is_elusive=is_elusive)})
    assert rate_of(piece := routers[PIECE].router) == pytest.approx(first)
    routers.credit({PIECE: 1_000})
    assert rate_of(piece) == pytest.approx(most)


@pytest.mark.parametrize(("is_elusive", "rate"), [(False, 50), (True, 20)])
def test_the_longest_queue_gets_the_full_share_once_its_router_is_explored(
    routers, is_elusive, rate
):
    routers.admit({HUB: Standing(is_located=True, is_elusive=is_elusive)})
    routers[HUB].router.queued = 20_000
    routers.credit({HUB: 300})
    assert rate_of(routers[HUB].router) == pytest.approx(rate)


def test_those_in_one_place_share_unless_their_alias_signals_differ(routers):
    kinds = {HUB: 1, PIECE: 1, ALIAS: 2}
    routers.admit({each: Standing(vicinity=HUB, kind=kind) for each, kind in kinds.items()})
    hub, piece, other = (routers[each].router.vicinity for each in kinds)
    assert hub is piece is not other


def test_the_last_rounds_routers_may_have_become_one(routers):
    routers.identify({ALIAS: HUB})
    routers.remember({HUB: 1_000, PIECE: 1}, aliases={HUB: HUB, ALIAS: HUB})
    (hub := routers[HUB].router).queued = 1_000
    routers.review(hub)
    assert rate_of(hub) < 20 and hasattr(hub, "block")
    assert rate_of(piece := routers[PIECE].router) < 6 and hasattr(piece, "block")


def test_what_it_explored_gets_its_share_once_it_is_located_and_probes_wait(routers):
    routers.remember({HUB: 1_000}, {})
    routers.admit({HUB: Standing(is_located=True)})
    hub = routers[HUB].router
    assert rate_of(hub) < 20
    hub.queued = 1_000
    routers.review(hub)
    assert rate_of(hub) == pytest.approx(50)


def test_votes_do_not_part_the_last_maps_confirmed_aliases(routers):
    routers.identify({ALIAS: HUB, PIECE: HUB})
    routers.remember({HUB: 1_000}, dict.fromkeys([HUB, ALIAS, PIECE], HUB))
    routers.identify({ALIAS: PIECE, PIECE: PIECE})
    routers.host({PIECE: None, HUB: None})
    assert routers[HUB].router.family is routers[PIECE].router.family


def with_listed_hub(budget):
    return Routers(Job(range(1_000), (), (Router("hub", (HUB,), budget),)), 0.0)


def test_a_merge_takes_the_least_rate_and_burst_for_as_long_as_it_lasts():
    routers = with_listed_hub(Budget(1_000, 5))
    routers.identify({PIECE: HUB})
    assert routers[PIECE].router.pace.budget == Budget(100, 5)
    routers.identify({PIECE: PIECE})
    assert routers[HUB].router.pace.budget == Budget(1_000, 5)


@pytest.mark.parametrize(("listed", "rate"), [(Budget(40, 10), 20), (Budget(1_000, 100), 50)])
def test_so_does_the_family_of_a_listed_router(listed, rate):
    (routers := with_listed_hub(listed)).host({PIECE: HUB})
    assert routers[HUB].router.family is routers[PIECE].router.family
    assert 1 / routers[HUB].router.family.slot_s == pytest.approx(rate)


def test_the_parts_of_a_family_that_comes_apart_have_an_account_each(routers):
    a, b, c, d = (bytes([0x30, n]) + bytes(14) for n in range(4))
    routers.host({b: a, c: a, d: c})
    assert len({routers[each].router.family for each in (a, b, c, d)}) == 1
    routers.host({c: None})
    families = [routers[each].router.family for each in (a, b, c, d)]
    assert families[0] is families[1] is not families[2] is families[3]
    assert families[0].slot_s == families[2].slot_s == 1 / 50


@pytest.mark.parametrize(("is_lodger", "rate"), [(True, 250), (False, 50)])
def test_hundreds_that_have_only_their_place_in_common_are_several_routers(
    routers, is_lodger, rate
):
    pieces = [bytes([0x30, n]) + bytes(14) for n in range(240)]
    routers.admit(dict.fromkeys(pieces, Standing(is_lodger=is_lodger)))
    routers.host(dict.fromkeys(pieces, HUB))
    assert 1 / routers[HUB].router.family.slot_s == pytest.approx(rate)


def test_families_that_join_bring_their_bookings(routers):
    a, b, c, d = (bytes([0x30, n]) + bytes(14) for n in range(4))
    routers.host({b: a, d: c})
    for each in a, c:
        routers[each].router.family.owe(0.4, 0.0)
    routers.host({a: HUB, c: HUB})
    assert routers[HUB].router.family.owed_s(0.0) == pytest.approx(0.8)


def test_a_very_tight_listed_router_stalls_no_neighbour():
    (routers := with_listed_hub(Budget(2, 5))).host({PIECE: HUB})
    assert not hasattr(routers[PIECE].router, "family")


def test_a_change_in_a_large_family_does_not_stall_the_keeper(routers):
    class Counted(dict):
        writes = 0

        def __setitem__(self, identity, load_s):
            self.writes += 1
            super().__setitem__(identity, load_s)

    pieces = [b"\x30" + n.to_bytes(15) for n in range(300)]
    routers.credit(dict.fromkeys(pieces, 1))
    routers.host(dict.fromkeys(pieces, HUB))
    routers.heated = Counted()
    routers.host({pieces[0]: None})
    assert routers.heated[pieces[1]] == pytest.approx(299 / 50)
    assert routers.heated.writes < 2 * len(pieces)
