"""An open map, and the translation between users' names and its ids."""

from collections.abc import Iterator, Sequence
from contextlib import ExitStack, contextmanager
from dataclasses import replace
from functools import cached_property
from io import BytesIO
from pathlib import Path

import numpy as np
import pyarrow as pa

from hopfleet.core import addresses
from hopfleet.core.arrays import (
    NONE,
    Array,
    distinct,
    find,
    first_rows,
    octets,
    strings,
    texts,
)
from hopfleet.core.errors import InputError
from hopfleet.core.job import Job, Prefix
from hopfleet.core.labels import Labels
from hopfleet.core.prefix_table import KEY, MASKS, PrefixTable, keys_of
from hopfleet.core.pruning import HOPS, PRUNED
from hopfleet.evidence.sightings import link_key
from hopfleet.inputs import PairList, parse_prefix
from hopfleet.mapfile.checksums import Damaged, MapFiles
from hopfleet.mapfile.index import DOUBTS, pair_key, read_index
from hopfleet.mapfile.inventory import with_listed_locals
from hopfleet.mapfile.labels import prefix_texts
from hopfleet.mapfile.manifest import holds, read_manifest
from hopfleet.mapfile.restore import restore
from hopfleet.mapfile.spelling import address_column
from hopfleet.maps.answers import Interface, Link, Source
from hopfleet.maps.origins import Announcements
from hopfleet.maps.wires import possible_routers

FEW_ADDRESSES = 1000


def _parsed(text: str) -> Prefix:
    try:
        return parse_prefix(text)
    except ValueError as error:
        raise InputError(str(error)) from None


class Map:
    """Safe to share between threads.

    Opening checks the whole index for damage. A `lazy` map opens at once, whatever its size, and
    checks each block when it is first read: that suits one question that reads little.
    """

    def __init__(self, directory: Path, *, lazy: bool = False) -> None:
        self.directory = directory
        self.manifest = read_manifest(directory)
        with self._opening():
            self.files = MapFiles(directory, self.manifest.checksum)
            index, fleet = read_index(self.files, lazy)
        self.index = replace(index, addresses=with_listed_locals(index.addresses, fleet.inventory))
        self.vantages, self.inventory = fleet.vantages, fleet.inventory
        self.settings, self.watched, self.withdrawn = fleet.settings, fleet.watched, fleet.withdrawn
        self.labels = Labels(fleet.labels)
        self._targets = PrefixTable(self.index.prefixes.key, self.index.prefixes.order)
        self._left_out = np.frombuffer(fleet.left_out, KEY)
        self.announcements = Announcements(self.index, fleet.origins)
        self.vantage_ids = {vantage.name: n for n, vantage in enumerate(self.vantages)}

    @property
    def source(self) -> Source:
        it = self.manifest
        side = str(it.side) if it.side else None
        return Source(map=it.version, partial=it.partial, why_partial=it.why_partial, side=side)

    @contextmanager
    def _opening(self) -> Iterator[None]:
        """The files that the block opens are this map's, as its manifest outlasts the block."""
        try:
            yield
        except (OSError, pa.ArrowException, ValueError, TypeError) as error:
            raise Damaged(self.directory, error) from None
        finally:
            if not holds(self.directory, self.manifest):
                raise InputError(f"{self.directory} was replaced while it was read; ask again")

    def parts(self, table: str) -> Iterator[pa.BufferReader]:
        """A Parquet table's files, checked. All are opened first, so a new round changes none."""
        if table == HOPS and (self.directory / PRUNED).exists():
            raise InputError(
                f"the hop results of map {self.manifest.version} were pruned (see `keep_hops`)"
            )
        with ExitStack() as held:
            with self._opening():
                names = self.files.parts(table)
                files = [held.enter_context((self.directory / name).open("rb")) for name in names]
            if not names:
                raise InputError(f"map {self.manifest.version} is too old to have {table}")
            for name, file in zip(names, files, strict=True):
                self.files.check(name, BytesIO(content := file.read()))
                yield pa.BufferReader(content)

    def findings(self, name: str) -> pa.Table:
        """The standing rows of a findings table, with this map's vantage and prefix ids.

        `hops` and `limits` are Parquet files, and `passages` is in the index. The notes that
        shards leave for one another, such as `identities` and `claimed`, are not kept.
        """
        return restore(self.index, name)

    def vantage_id(self, name: str) -> int:
        if name not in self.vantage_ids:
            raise InputError(f"map {self.manifest.version} has no vantage {name!r}")
        return self.vantage_ids[name]

    def prefix_id(self, text: str) -> int:
        """The longest target that covers an address or a prefix."""
        return int(self.prefix_ids([text])[0])

    def prefix_ids(self, wanted: Sequence[str]) -> Array:
        return self.covering(keys_of(map(_parsed, wanted)))

    def pair_ids(self, pairs: PairList) -> tuple[Array, Array]:
        """Their vantages, and the longest targets that cover their prefixes."""
        ids = {name: self.vantage_id(name) for name in dict.fromkeys(pairs.vantages)}
        return np.fromiter(map(ids.get, pairs.vantages), np.int64), self.covering(pairs.keys)

    def targets_in(self, text: str) -> Array:
        """All targets within a prefix, or else the longest that covers it, if one does."""
        prefix = _parsed(text)
        ids = self._targets.within(prefix)
        ids = ids if len(ids) else self.longest(keys_of([prefix]))
        return np.compress(ids != NONE, ids)

    def covering(self, keys: Array) -> Array:
        ids = self.longest(keys)
        if (ids == NONE).any():
            text = prefix_texts(keys[ids == NONE][:1])[0].removesuffix("/128")
            version, side = self.manifest.version, self.manifest.side
            if side:
                raise InputError(f"map {version} is a side map of {side}, and lacks {text}")
            raise InputError(f"no target of map {version} covers {text}")
        return ids

    def longest(self, keys: Array) -> Array:
        """The longest target that covers each prefix key, or NONE. It is that too if the round
        left out a longer one."""
        ids = self._targets.longest(keys)
        if len(self._left_out):
            others = PrefixTable(self._left_out).longest(keys)
            # The more specific of two matches has the greater key.
            ids[(others != NONE) & (self._left_out[others] > self.index.prefixes.key[ids])] = NONE
        return ids

    def exact(self, keys: Array) -> Array:
        """The target with each prefix key, or NONE."""
        return self._targets.exact(keys)

    def ids_of(self, job: Job) -> tuple[Array, Array]:
        """For each of another round's vantages, and each of its targets, the id here or NONE."""
        vantages = [self.vantage_ids.get(vantage.name, NONE) for vantage in job.vantages]
        keys = strings(np.column_stack([job.targets.network, job.targets.length]))
        return np.array(vantages, np.intp), self.exact(keys)

    def prefix_texts(self, ids: Array) -> list[str]:
        return prefix_texts(self.index.prefixes.key[ids])

    def texts(self, ids: Array) -> list[str]:
        return texts(self.index.addresses.address[ids])

    @cached_property
    def address_texts(self) -> pa.Array:
        """All of them."""
        return address_column(np.asarray(self.index.addresses.address))

    def singles(self, ids: Array) -> Array:
        """Each address's text in a tuple. They are kept, since paths share most of their hops."""
        made, singles = self._singles
        fresh = distinct(ids[~made[ids]])
        singles[fresh] = np.fromiter(zip(self.texts(fresh)), object, len(fresh))
        made[fresh] = True
        return singles.take(ids)

    @cached_property
    def _singles(self) -> tuple[Array, Array]:
        count = len(self.index.addresses.address)
        return np.zeros(count, bool), np.empty(count, object)

    def address_ids(self, values: Array) -> Array:
        return find(self.index.addresses.address, values)

    def router_id(self, name_or_address: str) -> int:
        """The id of the router's lowest address."""
        table = self.index.addresses
        for router in self.inventory:
            if router.name == name_or_address:
                own = self.address_ids(np.array(router.addresses, "S16"))
                if len(own := own[table.inventory[own] != NONE]):
                    return int(table.router[own[0]])
                raise InputError(f"router {router.name!r} has no address that is its alone")
        return int(table.router[self.address_id(name_or_address)])

    def address_id(self, text: str) -> int:
        try:
            found = int(self.address_ids(np.array([addresses.parse(text)], "S16"))[0])
        except ValueError:
            raise InputError(f"{text!r} is no IPv6 address, and no inventory router") from None
        if found == NONE:
            raise InputError(f"map {self.manifest.version} has no interface {text}")
        return found

    def physical_links(self, chosen: Array) -> Array:
        """Of the chosen rows, the surest for each upstream router and downstream interface.

        The interface by which a path entered the upstream router makes no other link. But a way
        across silent hops does, if it is proved.
        """
        links, rows = self.index.links, np.flatnonzero(chosen)
        rows = rows[np.lexsort((links.gap[rows], links.doubt[rows]))]
        near = self.index.addresses.router[links.near[rows]]
        far, gap = links.far[rows], np.where(links.doubt[rows] == 0, links.gap[rows], 0)
        surest, proved = first_rows(pair_key(near, far)), first_rows(link_key(near, far, gap))
        return rows[proved[(gap[proved] > 0) | np.isin(proved, surest)]]

    def links(self, rows: Array) -> list[Link]:
        table = self.index.links
        ends = self.interfaces(table.near[rows]), self.interfaces(table.far[rows])
        doubts = [DOUBTS[doubt] for doubt in table.doubt[rows].tolist()]
        delays = (column.to_pylist() for column in self.index.delays.known(rows).values())
        return list(map(Link, *ends, table.gap[rows].tolist(), doubts, *delays))

    @property
    def owners(self) -> Array:
        """By interface, the AS that operates its router, or 0. Older maps know only its origin."""
        stored = self.index.owners.asn
        return stored if len(stored) else self.announcements.of_interfaces

    def asns(self, ids: Array) -> Array:
        """The origins of these addresses. For many it pays to have those of all interfaces."""
        if len(ids) < FEW_ADDRESSES:
            return self.announcements.of_addresses(ids)
        stored = self.index.owners.origin
        return np.asarray((stored if len(stored) else self.announcements.of_interfaces)[ids])

    @cached_property
    def as_neighbours(self) -> Array:
        """The sorted keys of each two ASes that a link joins, as paths name them."""
        links, stored = self.index.links, self.index.owners.on_paths
        asns, rows = stored if len(stored) else self.owners, (links.doubt == 0) & (links.gap == 0)
        near, far = asns[links.near[rows]], asns[links.far[rows]]
        return distinct(np.append(pair_key(near, far), pair_key(far, near)))

    @cached_property
    def origins(self) -> Array:
        """By target."""
        return self.announcements.of_targets(np.arange(len(self.index.prefixes.key)))

    @cached_property
    def possible_routers(self) -> Array:
        return possible_routers(self.index)

    def operated_by(self, asn: int) -> Array:
        """The interfaces of an AS's routers."""
        ids = np.flatnonzero((self.owners == asn) & self.index.addresses.seen)
        if not (asn and len(ids)):
            raise InputError(f"map {self.manifest.version} has no router in AS{asn}")
        return ids

    def interfaces_in(self, block: str) -> Array:
        table, prefix = self.index.addresses, _parsed(block)
        ids = np.flatnonzero(
            strings(octets(table.address) & MASKS[prefix.length]) == prefix.network
        )
        if not len(ids := ids[table.seen[ids]]):
            raise InputError(f"map {self.manifest.version} has no interface in {block}")
        return ids

    def interfaces(self, ids: Array) -> list[Interface]:
        table = self.index.addresses
        places = table.inventory[ids].tolist()
        names = [None if place == NONE else self.inventory[place].name for place in places]
        asns, stored = self.asns(ids), self.index.owners.asn
        owners = stored[ids] if len(stored) else asns
        columns = (
            self.texts(ids),
            self.texts(table.router[ids]),
            names,
            asns.tolist(),
            owners.tolist(),
        )
        return [
            Interface(
                address, name or lowest, name, asn or None, owner or None, self.labels.get(address)
            )
            for address, lowest, name, asn, owner in zip(*columns, strict=True)
        ]
