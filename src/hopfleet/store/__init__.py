"""The replicated store of jobs, findings and maps. Saved means fsynced on a majority.

Each replica runs a `StoreServer`, and any coordinator process may use a `Store`. Replicas have no
leader and need no control store: each log has one writer at a time, which fences those before it.
"""

from hopfleet.store.batches import Batches
from hopfleet.store.client import Highest, ShardLog, Store
from hopfleet.store.errors import Corrupt, Fenced, Lost, NotKept, Sealed
from hopfleet.store.kept import KeptMaps
from hopfleet.store.marks import Descent, Pause
from hopfleet.store.server import StoreServer

__all__ = [
    "Batches",
    "Corrupt",
    "Descent",
    "Fenced",
    "Highest",
    "KeptMaps",
    "Lost",
    "NotKept",
    "Pause",
    "Sealed",
    "ShardLog",
    "Store",
    "StoreServer",
]
