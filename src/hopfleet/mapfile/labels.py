"""The words that users see for ids and codes."""

from dataclasses import dataclass
from enum import IntEnum

import numpy as np
import pyarrow as pa

from hopfleet.core.arrays import NONE, Array, octets, strings, texts
from hopfleet.core.findings import Ending
from hopfleet.mapfile.index import NO_ENDING, Prefixes


@dataclass(frozen=True)
class Labels:
    """Text columns, by id."""

    vantages: pa.Array
    prefixes: pa.Array


def words(members: type[IntEnum]) -> pa.Array:
    """The members' names, by value."""
    return pa.array([members(value).name.lower() for value in range(len(members))])


def prefix_texts(keys: Array) -> list[str]:
    rows = octets(keys)
    return list(map("{}/{}".format, texts(strings(rows[:, :16])), rows[:, 16].tolist()))


def ending_word(ending: int, cancelled: bool) -> str:
    if ending == NO_ENDING:
        return "cancelled" if cancelled else "no_result"
    return Ending(ending).name.lower()


def is_traced(ending: Array) -> Array:
    return ending < Ending.NO_REPLY


def tracing_vantage(prefixes: Prefixes) -> Array:
    """The vantage of each prefix's last hop. An `ends` row names one even if none probed."""
    is_untraced = (prefixes.ending >= Ending.BLOCKED) & (prefixes.ending != NO_ENDING)
    return np.where(is_untraced, NONE, prefixes.vantage)
