"""What goes wrong between and inside the fleet's processes."""

from enum import StrEnum
from random import Random
from typing import Literal, TypeAlias

import msgspec

from hopfleet.agent.clock import MAX_DRIFT

Role: TypeAlias = Literal["agent", "shard", "keeper"]


class Mishap(StrEnum):
    CRASH = (
        "crash"  # an agent returns afterwards; the others are replaced when their role lease ends
    )
    PAUSE = "pause"
    MUTE = "mute"  # nothing that it sends arrives
    DEAF = "deaf"  # nothing arrives at it


class Incident(msgspec.Struct, frozen=True):
    at_s: float
    mishap: Mishap
    role: Role
    index: int = 0  # the vantage or shard
    lasts_s: float = 0.0


class Conditions(msgspec.Struct, frozen=True, kw_only=True):
    """The default is one quiet machine."""

    delay_s: float = 0.0  # of a message
    jitter_s: float = 0.0  # the mean of a random extra
    loss: float = 0.0  # of messages
    drift: float = 0.0  # the most that a clock's rate is off
    incidents: tuple[Incident, ...] = ()


def random_conditions(
    seed: int, agents: int, shards: int, during_s: float = 60.0, mean_gap_s: float = 5.0
) -> Conditions:
    """Bad weather throughout, and incidents that all heal."""
    random = Random(seed)
    counts: dict[Role, int] = {"agent": agents, "shard": shards, "keeper": 1}
    incidents, at_s = [], 0.0
    while (at_s := at_s + random.expovariate(1 / mean_gap_s)) < during_s:
        role = random.choices(list(counts), weights=(2, 2, 1))[0]
        lasts_s = random.choice((0.3, 2.0, 8.0)) * random.uniform(0.5, 1.5)
        mishap = random.choice(list(Mishap))
        incidents.append(Incident(at_s, mishap, role, random.randrange(counts[role]), lasts_s))
    return Conditions(
        delay_s=random.choice((0.001, 0.02, 0.1)),
        jitter_s=random.choice((0.0, 0.002, 0.02)),
        loss=random.choice((0.0, 0.001, 0.01)),
        drift=0.49 * MAX_DRIFT,
        incidents=tuple(incidents),
    )
