"""A whole round in seeded virtual time: the real shards, keeper and agent core, in one process."""

from hopfleet.lab.simulator.faults import Conditions, Incident, Mishap, random_conditions
from hopfleet.lab.simulator.run import Run, simulate

__all__ = ["Conditions", "Incident", "Mishap", "Run", "random_conditions", "simulate"]
