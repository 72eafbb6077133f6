"""From the index back to findings, from which the next round's budget starts."""

import numpy as np
import pyarrow as pa

from hopfleet.core.arrays import NONE, Array, gather, search, to_arrow
from hopfleet.core.findings import ADDRESS, SCHEMAS, Ending
from hopfleet.core.probes import MAX_HOP_LIMIT, Outcome
from hopfleet.mapfile import index as ix


def restore(index: ix.Index, name: str) -> pa.Table:
    schema, addresses = SCHEMAS[name], to_arrow(index.addresses.address)
    columns = [
        gather(addresses, values)
        if field.type == ADDRESS
        else pa.array(values, mask=(values == NONE) & (field.name != "parent")).cast(field.type)
        for field, values in zip(schema, _columns(index, name), strict=True)
    ]
    return pa.table(columns, schema=schema)


def _columns(index: ix.Index, name: str) -> list[Array]:
    """In the order of the table's schema."""
    prefixes = index.prefixes
    match name:
        case "approaches":
            key, near, gap = index.approaches.key, index.approaches.near, index.approaches.gap
            return [ix.high(key) >> 8, ix.high(key) & 0xFF, ix.low(key), near, gap]
        case "heads":
            key, previous = index.approaches.key, index.approaches.previous
            place = ix.high(key) >> 8, ix.high(key) & 0xFF, ix.low(key)
            return [np.arange(len(key)), previous, *place, index.approaches.gap]
        case "joins":
            key, head = index.crossings.key, index.crossings.approach
            return [column[head != NONE] for column in (ix.high(key), ix.low(key), head)]
        case "stand_ins":
            return [index.stand_ins.address, index.stand_ins.shown]
        case "onward":
            key = index.onward.key
            return [ix.high(key), ix.low(key), index.onward.far, index.onward.gap]
        case "crossings":
            key = index.crossings.key
            return [ix.high(key), ix.low(key), index.crossings.hop, index.crossings.address]
        case "trees":
            return [np.flatnonzero(prefixes.finished), prefixes.base[prefixes.finished]]
        case "members":
            rows = np.flatnonzero(prefixes.tree != NONE)
            return [rows, prefixes.tree[rows]]
        case "ends":
            rows = np.flatnonzero(prefixes.ending != ix.NO_ENDING)
            rest = prefixes.ending, prefixes.code, prefixes.vantage, prefixes.hop, prefixes.last_hop
            bases = [
                c[rows] if len(c) else np.full_like(rows, NONE) for c in vars(index.bases).values()
            ]
            return [rows, *(column[rows] for column in rest), *bases]
        case "links":
            links = index.links.take(index.links.doubt < ix.UNCONFIRMED)
            return [links.near, links.far, links.gap, links.doubt == ix.PER_PACKET]
        case "siblings":
            once = index.siblings.a < index.siblings.b
            return [column[once] for column in vars(index.siblings).values()]
        case "aliases":
            return list(vars(index.aliases).values())
    raise KeyError(name)


def seeming_endings(index: ix.Index) -> Array:
    """For the next round's budget: an unsettled end with errors past it counts as refused."""
    prefixes, keys = index.prefixes, index.replies.key
    endings = np.array(prefixes.ending)
    rows = np.flatnonzero((endings == ix.NO_ENDING) & (prefixes.last_hop != NONE))
    past, stop = (
        search(keys, ix.reply_key(rows, prefixes.vantage[rows], hop, Outcome.UNREACHABLE))
        for hop in (prefixes.hop[rows], MAX_HOP_LIMIT)
    )
    endings[rows[past < stop]] = Ending.UNREACHABLE
    return endings
