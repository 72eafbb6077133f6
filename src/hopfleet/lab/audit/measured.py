"""Whether the hops that paths call `measured` were measured, and are true."""

from collections.abc import Collection, Iterator, Sequence
from typing import NamedTuple

from hopfleet.lab.audit.history import History
from hopfleet.lab.audit.published import Published
from hopfleet.lab.audit.ways import Ways

_REPLIES = """
    SELECT DISTINCT vantage, target, responder, hop_limit, outcome = 'time_exceeded' FROM hops
    SEMI JOIN wanted USING ({})
"""


class Measured(NamedTuple):
    vantage: int
    prefix: int
    address: str
    hop: int


def false_measured(
    map_: Published, history: History, claims: Sequence[Measured]
) -> Iterator[tuple[Measured, str]]:
    """The false claims, each with its example."""
    network = map_.network
    # The map's own `prefix` only says where to look first: the probe's target decides.
    heard = _heard(map_, claims, "vantage", "responder", "prefix")
    heard |= _heard(map_, set(claims) - heard, "vantage", "responder")
    true = _true(map_, history, claims)
    for claim in claims:
        if claim not in heard or claim not in true:
            pair = f"{network.vantage_name(claim.vantage)} to {network.prefix_text(claim.prefix)}"
            why = "no flow meets it there" if claim in heard else "no such reply is saved"
            yield claim, f"{pair}: {claim.address} at {claim.hop}: {why}"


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


def _heard(map_: Published, claims: Collection[Measured], *columns: str) -> set[Measured]:
    """By the replies that match a claim in the first so many of vantage, responder and prefix.

    A refusal may come from any hop up to its probe's limit.
    """
    network, heard = map_.network, set[Measured]()
    wanted: dict[tuple[int, int, str], list[Measured]] = {}
    for claim in claims:
        wanted.setdefault(claim[:3], []).append(claim)
    sources = {
        (network.vantage_name(vantage), address, network.prefix_text(prefix))[: len(columns)]
        for vantage, prefix, address in wanted
    }
    replies = map_.rows_for(_REPLIES.format(", ".join(columns)), columns, sources)
    for name, target, address, limit, expired in replies:
        for claim in wanted.get((map_.vantages[name], map_.prefix(target), address), ()):
            if (limit if expired else 1) <= claim.hop <= limit:
                heard.add(claim)
    return heard
