"""Whether the hops that paths call `measured` were measured, and are true."""

from collections.abc import Sequence
from typing import NamedTuple

from hopfleet.lab.audit.history import History
from hopfleet.lab.audit.published import Published
from hopfleet.lab.audit.score import Examples
from hopfleet.lab.audit.ways import Ways

_REPLIES = """
    SELECT DISTINCT vantage, target, responder, hop_limit, outcome = 'time_exceeded' FROM hops
    SEMI JOIN wanted USING (vantage, responder)
"""


class Measured(NamedTuple):
    vantage: int
    prefix: int
    address: str
    hop: int


def false_measured(
    map_: Published, history: History, claims: Sequence[Measured], examples: Examples
) -> int:
    network, false = map_.network, 0
    heard, true = _heard(map_, claims), _true(map_, history, claims)
    for claim in claims:
        if claim not in heard or claim not in true:
            false += 1
            pair = f"{network.vantage_name(claim.vantage)} to {network.prefix_text(claim.prefix)}"
            why = "no flow meets it there" if claim in heard else "no such reply is saved"
            examples.add("false measured hops", f"{pair}: {claim.address} at {claim.hop}: {why}")
    return false


def _true(map_: Published, history: History, claims: Sequence[Measured]) -> set[Measured]:
    by_pair: dict[tuple[int, int], set[Measured]] = {}
    for claim in claims:
        by_pair.setdefault((claim.vantage, claim.prefix), set()).add(claim)
    true: set[Measured] = set()
    for pair, own in by_pair.items():
        for state in history.states(*pair):
            ways = Ways(map_, state.network, *pair)
            true.update(claim for claim in own if ways.has_hop(claim.hop, claim.address))
            if own <= true:
                break
    return true


def _heard(map_: Published, claims: Sequence[Measured]) -> set[Measured]:
    """A refusal may come from any hop up to its probe's limit."""
    wanted, heard = set(claims), set[Measured]()
    sources = {(map_.network.vantage_name(claim.vantage), claim.address) for claim in claims}
    for name, target, address, limit, expired in map_.rows_for(
        _REPLIES, ("vantage", "responder"), sources
    ):
        pair = map_.vantages[name], map_.prefix(target)
        hops = range(limit if expired else 1, limit + 1)
        heard |= wanted.intersection(Measured(*pair, address, hop) for hop in hops)
    return heard
