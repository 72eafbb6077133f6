"""Addresses are one router by their fragment ids only if one counter can have given all the saved
ones. Two that merely stood side by side in a test give an id twice, or one out of order."""

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc

from hopfleet.builder.compact import AddressBook
from hopfleet.core.arrays import NONE, Array, components, first_rows, to_numpy
from hopfleet.core.findings import Signals


def without_refuted_ties(aliases: pa.Table, readings: pa.Table, book: AddressBook) -> pa.Table:
    """The ids do not say which tie of a refuted set is false, so it loses them all."""
    address, alias = book.ids(aliases["address"]), book.ids(aliases["alias"])
    is_tie = (to_numpy(aliases["signals"]) & Signals.COMMON_SOURCE.value == 0) & (alias != NONE)
    counter = components(len(book), address[is_tie], alias[is_tie])
    owner = counter[book.ids(readings["address"])]
    is_tied = np.isin(owner, counter[address[is_tie]])
    columns = (to_numpy(readings[name])[is_tied] for name in ("probe", "id", "asked", "answered"))
    is_refuted = is_tie & np.isin(counter[address], _out_of_order(owner[is_tied], *columns))
    kept = pc.if_else(is_refuted, None, aliases["alias"])
    return aliases.set_column(aliases.schema.get_field_index("alias"), "alias", kept)


def _out_of_order(counter: Array, probe: Array, ids: Array, asked: Array, answered: Array) -> Array:
    """The counters that gave an id twice, or a higher one before a lower one was asked for."""
    first = first_rows(counter)
    rank: Array = counter[first].searchsorted(counter)
    value: Array = (ids - ids[first[rank]]).view(np.int32)  # since ids wrap round
    order = np.lexsort((probe, value, rank))
    counter, rank, value, asked, answered = (
        each[order] for each in (counter, rank, value, asked, answered)
    )
    # Each counter's times lie above all those before, so that one running maximum serves them all.
    shift = rank * (answered.max(initial=0) - (began := asked.min(initial=np.inf)) + 1) - began
    is_early = (answered + shift)[1:] <= np.maximum.accumulate(asked + shift)[:-1]
    is_again = (np.diff(rank) == 0) & (value[1:] == value[:-1])
    is_again &= np.diff(probe[order]) != 0  # rows may repeat
    return np.compress(is_early | is_again, counter[1:])
