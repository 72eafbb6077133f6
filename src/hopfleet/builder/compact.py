"""From the planners' findings to the index: one row for each key, and ids for addresses."""

from collections import deque
from collections.abc import Iterable, Iterator
from concurrent.futures import Executor

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc

from hopfleet.core.addresses import is_identity
from hopfleet.core.arrays import (
    NONE,
    Array,
    components,
    distinct,
    find,
    first_rows,
    in_pieces,
    last_rows,
    packed,
    strings,
    to_arrow,
    to_numpy,
)
from hopfleet.core.findings import (
    ADDRESS,
    SCHEMAS,
    Findings,
    Signals,
    without_inherited_verdicts,
)
from hopfleet.core.job import Job, Router
from hopfleet.evidence.ends import Basis
from hopfleet.mapfile import index as ix
from hopfleet.mapfile.spelling import address_column

# Batches can be a few rows each, and an Arrow table costs kilobytes however small it is.
MAX_LOOSE_BATCHES = 256
LARGE_ROWS = 1 << 18  # in that many, which are then not worth copying
ROWS_AT_ONCE = 4_000_000  # of a column of addresses, for one thread
# The others are large, and serve only shards.
CONCLUSIONS = SCHEMAS.keys() - {"hops", "searched", "claimed", "crossed", "closed"}

MOST_UNLISTED = 4  # addresses that alias probes may add to a listed router, or half of its own


class Collection:
    """Keeps a round's conclusions, while its results pass through."""

    def __init__(self) -> None:
        self._joined = {name: [schema.empty_table()] for name, schema in SCHEMAS.items()}
        self._loose: dict[str, list[pa.Table]] = {name: [] for name in CONCLUSIONS}

    def results(self, batches: Iterable[Findings]) -> Iterator[pa.Table]:
        for batch in _that_count(batches):
            for name in batch.keys() & self._loose:  # earlier releases saved further notes
                (loose := self._loose[name]).append(batch[name])
                if len(loose) == MAX_LOOSE_BATCHES:
                    whole = pa.concat_tables(loose)
                    is_small = len(whole) < LARGE_ROWS
                    self._joined[name].append(whole.combine_chunks() if is_small else whole)
                    loose.clear()
            if "hops" in batch:
                yield batch["hops"]

    def take(self) -> Findings:
        """Every table of CONCLUSIONS, with its rows in the order of the batches."""
        return {
            name: pa.concat_tables(self._joined.pop(name) + self._loose.pop(name))
            for name in list(self._loose)
        }


def _that_count(batches: Iterable[Findings]) -> Iterator[Findings]:
    """An earlier release's verdicts and results stand only in a round that has not been traced
    again. Its conclusions go first, as it may have divided the targets otherwise."""
    inherited, own = deque[Findings](), deque[Findings]()
    for batch in batches:
        if "kept" in batch:
            inherited.append(batch)
        else:
            own.append({name: batch[name] for name in batch.keys() & CONCLUSIONS})
            yield {name: batch[name] for name in batch.keys() - CONCLUSIONS}
    is_traced_again = any(batch.get("afresh") for batch in inherited + own)
    while inherited:
        yield _superseded(inherited.popleft()) if is_traced_again else inherited.popleft()
    while own:
        yield own.popleft()


def _superseded(batch: Findings) -> Findings:
    batch = without_inherited_verdicts(batch)
    batch.pop("outdated", None)
    if hops := batch.get("hops"):  # a result with an id below 0 is outdated
        ids = pc.add(hops["id"], np.iinfo(np.int64).min)
        batch["hops"] = hops.set_column(hops.schema.get_field_index("id"), "id", ids)
    return batch


def _listed(inventory: tuple[Router, ...]) -> pa.Array:
    return pa.array([a for router in inventory for a in router.addresses], ADDRESS)


class AddressBook:
    """Numbers the round's addresses in sorted order. Probes' targets are left out."""

    def __init__(
        self, found: Findings, responders: pa.ChunkedArray, job: Job, pool: Executor
    ) -> None:
        columns = [responders] + [
            table[field.name]
            for table in found.values()
            for field in table.schema
            if field.type == ADDRESS and field.name != "target"
        ]
        if found["stand_ins"]["shown"].null_count:  # a path may then show any target
            columns.append(to_arrow(strings(job.targets.address)))
        listed = _listed(job.inventory)
        pieces = (
            c.slice(at, ROWS_AT_ONCE) for c in columns for at in range(0, len(c), ROWS_AT_ONCE)
        )
        known = pa.chunked_array([listed, *pool.map(pc.unique, pieces)]).unique().drop_null()
        self.address = np.sort(to_numpy(known))
        self.text = address_column(self.address)
        self.is_identity = np.array(list(map(is_identity, packed(self.address))), bool)

    def __len__(self) -> int:
        return len(self.address)

    def ids(self, column: pa.Array | pa.ChunkedArray) -> Array:
        def among(some: pa.Table) -> Array:
            coded = some[0].combine_chunks().dictionary_encode()
            known = find(self.address, to_numpy(coded.dictionary)).astype(np.int32)
            return to_numpy(pa.array(known).take(coded.indices).fill_null(NONE))

        return in_pieces(among, pa.table({"address": column}))

    def columns(self, table: pa.Table) -> dict[str, Array]:
        return {
            name: self.ids(column) if column.type == ADDRESS else to_numpy(column)
            for name, column in zip(table.column_names, table.columns, strict=True)
        }


def prefixes(job: Job, found: Findings, book: AddressBook) -> tuple[ix.Prefixes, ix.Bases]:
    targets = job.targets

    def spread(table: str, name: str, dtype: type, absent: int = NONE) -> Array:
        """One column of `table` by prefix, from each prefix's last row."""
        column, (owners, rows) = found[table][name], standing[table]
        if column.type == ADDRESS:
            values = book.ids(column)
        else:
            values = to_numpy(column.cast(pa.int64()).fill_null(absent))
        result: Array = np.full(len(targets), absent, dtype)
        result[owners] = values[rows]
        return result

    standing = {}
    for table, by in (("members", "prefix"), ("trees", "tree"), ("ends", "prefix")):
        owners = to_numpy(found[table][by])
        rows = last_rows(owners)
        standing[table] = owners[rows], rows
    key = strings(np.column_stack([targets.network, targets.length]).astype(np.uint8))
    bases = ix.Bases(
        spread("ends", "basis", np.int8, Basis.SINGLE.value),
        *(spread("ends", name, np.int32) for name in ("likelier", "other")),
    )
    return ix.Prefixes(
        key=key,
        order=key.argsort(kind="stable"),
        address=strings(targets.address),
        asn=targets.asn,
        tree=spread("members", "tree", np.int32),
        base=spread("trees", "base", np.int32),
        finished=spread("trees", "tree", np.int32) != NONE,
        ending=spread("ends", "ending", np.uint8, ix.NO_ENDING),
        code=spread("ends", "code", np.uint8, 0),
        vantage=spread("ends", "vantage", np.int32),
        hop=spread("ends", "hop", np.uint8, 0),
        last_hop=spread("ends", "last_hop", np.int32),
    ), bases


def aliases(table: pa.Table, links: pa.Table, book: AddressBook) -> ix.Aliases:
    """No link leads from a router to itself. A source that refuses for both ends of one is a
    firewall's, and names no alias."""
    found, ends = book.columns(table), book.columns(links)
    is_common = found["signals"] & Signals.COMMON_SOURCE.value != 0
    source = np.arange(len(book), dtype=np.int32)
    source[found["address"][is_common]] = found["alias"][is_common]
    near, far = ends["near"][~ends["per_packet"]], ends["far"][~ends["per_packet"]]
    firewalls = source[near[(near != far) & (source[near] == source[far])]]
    found["alias"] = np.where(is_common & np.isin(found["alias"], firewalls), NONE, found["alias"])
    return ix.Aliases(**found)


def identities(table: pa.Table, book: AddressBook) -> Array:
    """For each address, the one under which the budget last counted it."""
    found, identity = book.columns(table), np.arange(len(book), dtype=np.int32)
    rows = last_rows(found["address"])
    identity[found["address"][rows]] = found["identity"][rows]
    return identity


def siblings(table: pa.Table, book: AddressBook) -> ix.Siblings:
    found = book.columns(table)
    a, b = np.concatenate([found["a"], found["b"]]), np.concatenate([found["b"], found["a"]])
    terminal = np.tile(found["terminal"], 2)
    rows = first_rows(ix.pair_key(a, b) << 1 | terminal)
    rows = rows[a[rows] != b[rows]]
    return ix.Siblings(a[rows], b[rows], terminal[rows])


def routers(
    inventory: tuple[Router, ...], confirmed: ix.Aliases, book: AddressBook
) -> tuple[Array, Array]:
    """For each address: its router's lowest address, and that router's place in the inventory."""
    listed = book.ids(_listed(inventory))
    owner = np.arange(len(inventory)).repeat([len(router.addresses) for router in inventory])
    listed, owner = listed[book.is_identity[listed]], owner[book.is_identity[listed]]
    same = owner[1:] == owner[:-1]
    paired = confirmed.alias != NONE
    a = np.concatenate([listed[1:][same], confirmed.address[paired]])
    b = np.concatenate([listed[:-1][same], confirmed.alias[paired]])
    usable = book.is_identity[a] & book.is_identity[b]
    router = components(len(book), a[usable], b[usable])
    # A listed router that would gain many addresses has more likely met another by chance.
    own = np.bincount(router[listed], minlength=len(book))
    gained = np.bincount(router, minlength=len(book)) - own
    is_swollen = (gained > np.maximum(own // 2, MOST_UNLISTED))[router[a]]
    is_probed = np.arange(len(a)) >= same.sum()
    # So has one that would be joined to another listed router.
    names = np.bincount(ix.high(distinct(ix.pair_key(router[listed], owner))), minlength=len(book))
    is_swollen |= names[router[a]] > 1
    usable &= ~(is_swollen & is_probed & (np.isin(a, listed) | np.isin(b, listed)))
    router = components(len(book), a[usable], b[usable])
    place = np.full(len(book), NONE, np.int32)
    first = first_rows(router[listed])
    place[router[listed[first]]] = owner[first]
    return router, place[router]


def passages(table: pa.Table, links: ix.Links, book: AddressBook) -> ix.Passages:
    """Of several shards' flows, a link keeps a random one, so that each shard has a share."""
    found = book.columns(table.drop_columns("target")) | {"target": to_numpy(table["target"])}
    pair = ix.pair_key(found["near"], found["far"])
    order = found["flow"].argsort(kind="stable")
    rows = order[first_rows(pair[order])]
    met = ix.pair_key(links.near, links.far)[links.doubt < ix.UNCONFIRMED]
    rows = rows[find(met, pair[rows]) != NONE]
    return ix.Passages(**{name: column[rows] for name, column in found.items()})
