"""Filters for long lists: an entry matches if its name holds the text, in any letter case."""

from collections.abc import Sequence
from contextlib import suppress
from weakref import WeakKeyDictionary

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc

from hopfleet.core.arrays import Array, to_numpy
from hopfleet.core.errors import InputError
from hopfleet.mapfile.spelling import prefix_column
from hopfleet.maps.reader import Map

_PREFIXES: WeakKeyDictionary[Map, pa.Array] = WeakKeyDictionary()  # millions take a second to spell


def matching_names(names: Sequence[str], text: str) -> Array:
    """Whether each matches."""
    wanted = text.casefold()
    return np.array([wanted in name.casefold() for name in names], bool)


def matching_prefixes(map_: Map, text: str) -> Array:
    """Whether each target matches. The longest that covers an address does too."""
    if not text:
        return np.ones(map_.manifest.targets, bool)
    if map_ not in _PREFIXES:
        _PREFIXES[map_] = prefix_column(map_.index.prefixes.key)
    matches = to_numpy(pc.match_substring(_PREFIXES[map_], text.lower())).copy()
    with suppress(InputError):
        matches[map_.prefix_id(text)] = True
    return matches
