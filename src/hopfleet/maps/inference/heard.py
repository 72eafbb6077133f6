"""The replies that pairs got, by their flat positions in a matrix of paths."""

import numpy as np

from hopfleet.core.probes import MAX_HOP_LIMIT, Outcome
from hopfleet.maps import index as ix
from hopfleet.maps.arrays import Array, octets, search, spans
from hopfleet.maps.inference.walk import WIDTH


def rows_of(keys: Array, vantages: Array, prefixes: Array) -> tuple[Array, Array]:
    """The rows of sorted reply keys that are each pair's, after the number of the pair. Probes that
    follow a loop may have gone further than a path can, and are left out."""
    start = ix.reply_key(prefixes, vantages, 0, 0)
    stop = ix.reply_key(prefixes, vantages, MAX_HOP_LIMIT + 1, 0)
    return spans(search(keys, start), search(keys, stop))


def sightings(index: ix.Index, vantages: Array, prefixes: Array) -> tuple[Array, Array, Array]:
    """Each reply's flat position and address, and whether it fixes the responder's distance.

    An Unreachable does not: it comes back for every hop limit from the responder's on. Nor
    does a reply from the probe's own target, which names no branch.
    """
    replies = index.replies
    pairs, rows = rows_of(replies.key, vantages, prefixes)
    places = pairs * WIDTH + replies.hop(rows) - 1
    address, fixes = replies.address[rows], replies.outcome(rows) == Outcome.TIME_EXCEEDED
    if len(index.stand_ins.address):  # flows vary the last two bytes of their target
        sender, target = octets(index.addresses.address[address]), index.prefixes.address
        fixes &= (sender[:, :14] != octets(target[prefixes[pairs]])[:, :14]).any(axis=1)
    return places, address, fixes


def furthest_hops(places: Array, pairs: int) -> Array:
    furthest = np.zeros(pairs, int)
    np.maximum.at(furthest, places // WIDTH, places % WIDTH + 1)
    return furthest
