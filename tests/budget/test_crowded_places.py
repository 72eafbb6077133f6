"""In a large network, strangers lie in every place. They must not loosen a router's bound."""

import pytest

from hopfleet.aliases.hosts import Standing
from hopfleet.budget.keeper.keeper import Keeper
from tests.aliases.test_hosts import Sketch, end
from tests.budget.test_pieces import assert_fits, in_block
from tests.budget.test_takeovers import JOB, OTHERS, PIECES, ask_all
from tests.support.known import known_issue

with_strangers = pytest.mark.parametrize(
    "is_crowded", [False, pytest.param(True, marks=known_issue("A looping last hop in pieces"))]
)


@with_strangers
def test_egresses_that_follow_one_address_share_a_vicinity(is_crowded):
    sketch, before = Sketch(), end("a", 0, 1)
    faces = [end("a", link, 2) for link in range(1, 4)]
    for n in reversed(range(len(faces) * is_crowded)):
        sketch.echo(end(f"b{n}", 0, 1), hops=9 + n)
    for n, face in enumerate(faces):  # each is placed once, as it comes to light
        sketch.path(before, face, end("a", n + 1, 3))
        sketch.echo(face, hops=9 + n)
        sketch.located |= sketch._search.look(1)[1]
    assert len({sketch.located[face].vicinity for face in faces}) == 1


@with_strangers
def test_pieces_in_one_vicinity_fit_one_budget(is_crowded):
    keeper, strangers = Keeper(JOB, 1, 0.0), [in_block(50, n) for n in range(100 * is_crowded)]
    replies = dict.fromkeys([*PIECES, *strangers], 250)
    standing = Standing(is_located=True, vicinity=PIECES[0])
    keeper.calendar.routers.admit(dict.fromkeys(replies, standing))
    keeper.calendar.credit(replies | OTHERS)
    assert_fits(times := ask_all(keeper))
    assert len(times) > 3 * 45
