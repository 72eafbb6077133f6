"""The addresses of routers and links, and flows that the round saw across them."""

from collections.abc import Sequence
from typing import NamedTuple

import numpy as np

from hopfleet.core.addresses import Address
from hopfleet.core.arrays import Array, first_rows, hashed
from hopfleet.core.errors import InputError
from hopfleet.core.maintenance import Place
from hopfleet.core.probes import MAX_FLOW, Outcome
from hopfleet.mapfile import index as ix
from hopfleet.maps.queries.drains.kin import Kin
from hopfleet.maps.queries.drains.naming import Ends, Names
from hopfleet.maps.queries.drains.subjects import Part
from hopfleet.maps.queries.traffic import MAX_DRAINED
from hopfleet.maps.reader import Map

DRAWS = 200  # replies, for each flow that is wanted


class SeenFlow(NamedTuple):
    vantage: str
    target: Address
    number: int
    hop: int  # at which it met the router, or the link's far end


def places_of(
    map_: Map, routers: Sequence[str], links: Sequence[Ends], with_kin: bool = False
) -> tuple[Place, ...]:
    """`with_kin`, a router also has the addresses that only may be its."""
    if not 0 < len(routers) + len(links) <= MAX_DRAINED:
        raise InputError(f"name from 1 to {MAX_DRAINED:,} routers and links")
    names = Names(map_, Kin(map_.index, map_.possible_routers) if with_kin else None)
    return tuple(
        Place(*(frozenset(map_.texts(ids)) for ids in part[:2] if ids is not None))
        for part in names.subjects(routers, links)
    )


def flows_across(
    map_: Map, routers: Sequence[str], links: Sequence[Ends], limit: int
) -> list[SeenFlow]:
    """One for each of its links first, and then from as many vantages as there are."""
    index, parts = map_.index, Names(map_).subjects(routers, links)
    table, replies, chance = index.passages, index.replies, np.random.default_rng(0)
    proofs = chance.permutation(np.flatnonzero(_are_in(parts, table.near, table.far)))
    proofs = proofs[np.sort(first_rows(table.far[proofs]))]
    targets = np.ascontiguousarray(table.target).view("V16")[proofs].tolist()
    columns = (each[proofs].tolist() for each in (table.vantage, table.flow, table.hop))
    flows = {(v, target, n): hop for target, v, n, hop in zip(targets, *columns, strict=True)}
    # A reply shows a link only if no other leads to its address.
    is_telling = np.zeros(len(index.addresses.router), bool)
    is_telling[np.concatenate([part.far for part in parts])] = True
    is_telling[index.links.far[~_are_in(parts, index.links.near, index.links.far)]] = False
    rows = np.flatnonzero(is_telling[replies.address[: len(replies.flow_key)]])
    rows = chance.choice(rows, min(len(rows), DRAWS * limit), replace=False)
    rows = rows[replies.outcome(rows) == Outcome.TIME_EXCEEDED]
    rows = rows[np.sort(first_rows(hashed(replies.key[rows] >> 16, replies.flow_key[rows])))]
    firsts = np.sort(first_rows(ix.vantage_of(replies.key[rows])))
    for row in np.append(rows[firsts], rows[:limit])[: 2 * limit].tolist():
        key, flow = replies.key[row : row + 1], replies.flow_key.item(row)
        target = index.prefixes.address[ix.high(key)].tobytes()[:14] + (flow >> 16).to_bytes(2)
        flows.setdefault(
            (ix.vantage_of(key).item(), target, flow & MAX_FLOW), ix.hop_of(key).item()
        )
    return [
        SeenFlow(map_.vantages[vantage].name, target, number, hop)
        for (vantage, target, number), hop in [*flows.items()][:limit]
    ]


def _are_in(parts: Sequence[Part], near: Array, far: Array) -> Array:
    found = np.zeros(len(far), bool)
    for part in parts:
        found |= np.isin(far, part.far) & (part.near is None or np.isin(near, part.near))
    return found
