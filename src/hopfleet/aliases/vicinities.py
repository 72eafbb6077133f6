"""Addresses that may lie in one place, and so may be one router whatever their links suggest.

Each identity follows the first address that was heard in its place, which may follow an earlier
one. The first of that chain names their *vicinity*, so names last however identities change.
"""

from array import array
from collections import defaultdict

import numpy as np

from hopfleet.aliases.positions import COMPARED, Columns, Position, Positions
from hopfleet.aliases.steps import Steps
from hopfleet.core.addresses import BLOCK_BYTES, Address


class Vicinities:
    """Addresses are columns, numbered as they were first heard."""

    def __init__(self, positions: Positions, steps: Steps, sure_votes: int) -> None:
        self._positions, self._steps, self._sure = positions, steps, sure_votes
        self._follows: dict[int, int] = {}
        self._joined: dict[int, int] = {}  # the vicinities of egresses, for others such
        self._blocks: defaultdict[bytes, array[int]] = defaultdict(lambda: array("q"))
        self._block_of: list[array[int]] = []

    def add(self, address: Address) -> None:
        """The next column."""
        (block := self._blocks[address[:BLOCK_BYTES]]).append(len(self._block_of))
        self._block_of.append(block)

    def place(self, columns: list[int], position: Position, near: Columns, is_egress: bool) -> int:
        """The address that names an identity's vicinity. `near` is from `Positions.near`."""
        for column in columns:
            self._follows.pop(column, None)
            self._joined.pop(column, None)
        there, is_sure = self._there(position, near[(near[:, None] != columns).all(axis=1)])
        first = min([*columns, *map(self._first, there)])
        if is_sure:  # a few vantages agree by chance, and would chain all places together
            self._follows |= {column: first for column in columns if column != first}
        if is_egress and (position.is_echoed or not there):
            beside = self._beside_egress(columns, position)
            first = min([first, *(self._joined.get(it, self._first(it)) for it in beside)])
            self._joined |= dict.fromkeys(columns if position.is_echoed else (), first)
        return first

    def _first(self, column: int) -> int:
        while column in self._follows:
            column = self._follows[column]
        return column

    def _there(self, position: Position, near: Columns) -> tuple[list[int], bool]:
        """The earliest of those that are likeliest to lie there, and whether that is sure."""
        positions = self._positions
        if position.is_echoed:
            return positions.echoing_alike(position, near)[:COMPARED].tolist(), True
        near = near[~positions.are_echoed(near)]
        votes = np.minimum(positions.votes(position, near), self._sure)
        most = int(votes.max(initial=0))
        return near[votes == most][:COMPARED].tolist(), most == self._sure

    def _beside_egress(self, columns: list[int], position: Position) -> list[int]:
        """No link ties a router's egresses, and their Echoes may take branches of any length. But
        they follow the same addresses, or behind a silent router at least share a block."""
        steps, positions = self._steps, self._positions
        nears = {near for column in columns for near in steps.before[column]}
        fars = np.array([far for near in nears for far in steps.after[near]], np.intp)
        if not position.is_echoed:
            beside: list[int] = fars[~positions.are_echoed(fars)].tolist()
        else:
            others = np.unique(fars) if nears else np.array(self._block_of[columns[0]])
            beside = positions.echoing_as_far(position, others)[:COMPARED].tolist()
        return beside
