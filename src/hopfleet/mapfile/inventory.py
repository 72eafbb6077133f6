"""A unique-local address names no router by itself, but an inventory gives it to one only."""

from collections.abc import Sequence
from dataclasses import replace

import numpy as np

from hopfleet.core.addresses import is_unique_local
from hopfleet.core.arrays import NONE, find
from hopfleet.core.job import Router
from hopfleet.mapfile import index as ix


def with_listed_locals(table: ix.Addresses, inventory: Sequence[Router]) -> ix.Addresses:
    """Each listed unique-local address as an interface of its router. The builder keeps them
    apart, since another network may use the same one."""
    places = [n for n, each in enumerate(inventory) if any(map(is_unique_local, each.addresses))]
    if not places:
        return table
    router, owner = np.array(table.router), np.array(table.inventory)
    for place in places:
        listed = inventory[place].addresses
        ids = find(table.address, np.array(listed, "S16"))
        local, named = ids[list(map(is_unique_local, listed))], ids[owner[ids] != NONE]
        router[local], owner[local] = router[named[0]] if len(named) else local.min(), place
    return replace(table, router=router, inventory=owner)
