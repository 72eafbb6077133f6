"""From a listing to distinct targets, each with an address to probe."""

from bisect import bisect_left, bisect_right
from collections.abc import Sequence
from functools import cached_property
from pathlib import Path
from typing import TypeVar

import numpy as np
from numpy.typing import NDArray

from hopfleet.core.blocklist import Blocklist
from hopfleet.core.errors import InputError
from hopfleet.core.job import Origins, Prefix, Targets
from hopfleet.core.prefix_table import MASKS, prefix_keys
from hopfleet.inputs.fields import parse_prefix
from hopfleet.inputs.prefixes import Listing, nonzero, read_listing
from hopfleet.inputs.source import opened

MAX_FREE_BITS = 16

# The default route, loopback, IPv4-mapped, link-local and multicast: no path leads there.
UNROUTABLE = Blocklist(map(parse_prefix, ("::/64", "fe80::/10", "ff00::/8")))

_Value = TypeVar("_Value", np.uint8, np.uint32)


def read_blocklist(path: Path) -> tuple[Prefix, ...]:
    with opened(path) as source:
        listing = read_listing(source, blocks=True)
        if not len(listing.length):
            source.notes["IPv6 prefixes blocked"] = 0
    pairs = zip(map(bytes, listing.network), listing.length.tolist(), strict=True)
    return tuple(Prefix(network, length) for network, length in sorted(set(pairs)))


def read_targets(
    path: Path,
    blocklist: Sequence[Prefix] = (),
    own_asn: int = 0,
    labels: dict[str, str] | None = None,
) -> Targets:
    """Blocked targets stay, so that the map can list them as unfinished."""
    own: dict[str, str] = {}
    with opened(path, None if labels is None else own) as source:
        listing = read_listing(source, own_asn=own_asn)
        routable = np.flatnonzero(~UNROUTABLE.covers(listing.network))
        distinct = _distinct(listing, routable)
        if unroutable := len(listing.length) - len(routable):
            source.notes["default, multicast or local prefixes skipped"] = unroutable
        if duplicates := len(routable) - len(distinct.length):
            source.notes["duplicates merged"] = duplicates
    if not len(distinct.length):
        raise InputError(f"{path}: no IPv6 targets")
    if labels is not None and own:
        labels |= own | _origin_labels(distinct, own)
    return _aim(distinct, blocklist)


def _origin_labels(targets: Listing, labels: dict[str, str]) -> dict[str, str]:
    """An origin has the label that all its targets share."""
    found: dict[int, str] = {}
    rows = zip(
        map(bytes, targets.network), targets.length.tolist(), targets.asn.tolist(), strict=True
    )
    for network, length, asn in rows:
        if found.get(asn) != "":
            label = labels.get(str(Prefix(network, length)), "")
            found[asn] = label if found.get(asn, label) == label else ""
    return {f"AS{asn}": label for asn, label in found.items() if asn}


def read_origins(path: Path, own_asn: int = 0) -> Origins:
    """A default route is left out: it says nothing of whose an address is."""
    with opened(path) as source:
        listing = read_listing(source, own_asn=own_asn)
        routes = _distinct(listing, np.flatnonzero(~UNROUTABLE.covers(listing.network)))
    if not routes.asn.any():
        raise InputError(f"{path}: no IPv6 prefix has an origin AS")
    keys = prefix_keys(routes.network, routes.length)
    return Origins(keys.tobytes(), routes.asn.astype(">u4").tobytes())


def _address_order(network: NDArray[np.uint8], length: NDArray[np.uint8]) -> NDArray[np.intp]:
    halves = network.view(">u8")
    return np.lexsort((length, halves[:, 1], halves[:, 0]))


def _distinct(listing: Listing, rows: NDArray[np.intp]) -> Listing:
    """Merge duplicates. The first address and the first origin given for a prefix stand."""
    rows = rows[_address_order(listing.network.take(rows, axis=0), listing.length[rows])]
    network, length = listing.network.take(rows, axis=0), listing.length[rows]
    new = np.ones(len(rows), bool)
    new[1:] = nonzero(network[1:] ^ network[:-1]) | (length[1:] != length[:-1])
    group = new.cumsum() - 1

    def first_given(values: NDArray[_Value], given: NDArray[np.bool_]) -> NDArray[_Value]:
        merged = values.take(rows[new], axis=0)
        late = given[rows] & ~given[rows[new]][group]
        groups, first = np.unique(group[late], return_index=True)
        merged[groups] = values[rows[late][first]]
        return merged

    address = first_given(listing.address, nonzero(listing.address))
    return Listing(
        network.compress(new, axis=0),
        length[new],
        address,
        first_given(listing.asn, listing.asn != 0),
    )


def _aim(targets: Listing, blocklist: Sequence[Prefix]) -> Targets:
    """Pick address 1 of the first block of each prefix that is its own and is not blocked."""
    named = nonzero(targets.address)
    block = targets.network.copy()
    free_bits = np.minimum(128 - targets.length, MAX_FREE_BITS)

    blocked_network = np.frombuffer(b"".join(p.network for p in blocklist), np.uint8)
    blocked = _Space(
        blocked_network.reshape(-1, 16), np.array([p.length for p in blocklist], np.uint8)
    )
    taken = _Space(
        np.concatenate((blocked.network, targets.network)),
        np.concatenate((blocked.length, targets.length)),
    )
    crowded = np.flatnonzero(taken.crowded(MAX_FREE_BITS)[len(blocklist) :] & ~named)
    starts, sizes = bytearray(), bytearray()
    for key in _keys(block[crowded], targets.length[crowded]):
        start, bits = taken.free_block(key)
        if bits < 0:  # nothing is its own, so probe it through a more specific prefix
            start, bits = blocked.free_block(key)
            start, bits = start + (bits > 0), 0
        starts += start.to_bytes(16)
        sizes.append(bits)
    block[crowded] = np.frombuffer(starts, np.uint8).reshape(-1, 16)
    free_bits[crowded] = np.frombuffer(sizes, np.uint8)

    block[:, 15] |= free_bits > 0  # address 0 is the routers' anycast address
    np.copyto(block, targets.address, where=named[:, None])
    shared = np.flatnonzero(named & taken.crowded(128)[len(blocklist) :])
    free_bits[shared[taken.meets(block[shared], targets.length[shared])]] = 0
    return Targets(targets.network, targets.length, block, free_bits, targets.asn)


def _keys(network: NDArray[np.uint8], length: NDArray[np.uint8]) -> list[int]:
    """Each prefix as `network << 8 | length`, which sorts in address order."""
    return list(map(int.from_bytes, prefix_keys(network, length).view("V17").tolist()))


class _Space:
    """Prefixes that may nest."""

    def __init__(self, network: NDArray[np.uint8], length: NDArray[np.uint8]) -> None:
        self.network, self.length = network, length
        self._order = _address_order(network, length)

    def crowded(self, bits: int) -> NDArray[np.bool_]:
        """Which prefixes have another within their first 2**bits addresses."""
        network, length = self.network.take(self._order, axis=0), self.length[self._order]
        block_mask = MASKS.take(np.maximum(length[:-1], 128 - bits), axis=0)
        crowded = np.zeros(len(length), bool)
        crowded[self._order[:-1]] = ~nonzero(network[1:] & block_mask ^ network[:-1])
        return crowded

    def meets(self, address: NDArray[np.uint8], length: NDArray[np.uint8]) -> NDArray[np.bool_]:
        """Of addresses in crowded prefixes of these lengths: whether a more specific prefix has any
        of the block in which each may vary."""
        widest = 128 - MAX_FREE_BITS
        meets, shortened = length >= widest, np.minimum(self.length, widest)
        for each in np.unique(shortened).tolist() if len(address) else ():
            theirs = (self.network[shortened == each] & MASKS[each]).view("S16")
            rows = np.flatnonzero(length < each)
            meets[rows] |= np.isin((address[rows] & MASKS[each]).view("S16"), theirs).ravel()
        return meets

    @cached_property
    def _sorted_keys(self) -> list[int]:
        return _keys(self.network[self._order], self.length[self._order])

    def free_block(self, key: int) -> tuple[int, int]:
        """(start, bits) of the first largest aligned block outside all more specific prefixes.

        Blocks have at most MAX_FREE_BITS. Where there is none, `bits` is -1.
        """
        keys, start = self._sorted_keys, key >> 8
        end = start + (1 << 128 - (key & 0xFF))
        best = start, -1
        at = bisect_right(keys, key)
        while True:
            stop = min(keys[at] >> 8, end) if at < len(keys) else end
            for bits in range(MAX_FREE_BITS, best[1], -1) if stop > start else ():
                aligned = -(-start >> bits) << bits
                if aligned + (1 << bits) <= stop:
                    best = aligned, bits
                    break
            if stop == end or best[1] == MAX_FREE_BITS:
                return best
            start = stop + (1 << 128 - (keys[at] & 0xFF))
            at += 1
            if at < len(keys) and keys[at] >> 8 < start:  # skip what that one holds
                at = bisect_left(keys, start << 8, at)
