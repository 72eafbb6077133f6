"""An emulated IPv6 internet whose routers limit their ICMPv6 errors."""

from hopfleet.lab.emulator.buckets import Counters
from hopfleet.lab.emulator.changes import Change, Kind, Transient
from hopfleet.lab.emulator.evolution import evolve
from hopfleet.lab.emulator.generator import generate
from hopfleet.lab.emulator.network import Network
from hopfleet.lab.emulator.routers import Answer, Routers
from hopfleet.lab.emulator.shape import SIZES, Shape

__all__ = [
    "SIZES",
    "Answer",
    "Change",
    "Counters",
    "Kind",
    "Network",
    "Routers",
    "Shape",
    "Transient",
    "evolve",
    "generate",
]
