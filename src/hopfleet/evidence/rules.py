"""When two hops of one flow are a link, and when the hops between them are silent.

Two answers can pose as a link if their probes took different paths, through a route change or a
per-packet balancer. Then no packet meets both, so the shares of repeats that the two answer add up
to 1 at most, whatever the other branches do. A link is proved by showing that they add up to more.
"""

import math
from typing import Any, TypeAlias

import numpy as np

from hopfleet.core.probes import PORT_UNREACHABLE, Outcome

Value: TypeAlias = Any  # one number or truth value, or a NumPy array of them

# The odds against an impostor, in bits. Most pairs are true, and most false ones become suspect
# through their neighbours. A suspect pair is often false, and a large round has tens of thousands.
WEIGHT, SUSPECT_WEIGHT = 18, 28

# Unanswered probes that make a hop silent. It is suspect where a router is known to answer.
SILENCES, SUSPECT_SILENCES = 4, 10

MISSED_BRANCH = 0.005  # the chance that `flows_needed` leaves

LIMITED_SHARE = 0.1  # of the replies; a network that loses more is out of order

_TIME_EXCEEDED, _UNREACHABLE, _TOO_BIG = map(
    int, (Outcome.TIME_EXCEEDED, Outcome.UNREACHABLE, Outcome.PACKET_TOO_BIG)
)


def is_hop(outcome: Value, code: Value, quoted_hop_limit: Value) -> Value:
    """Whether a reply comes from the router at the probe's hop limit.

    A router that refuses a probe does so for every higher hop limit too, and the quote tells how
    much was left. Only a destination says that a port is unreachable, from whichever address.
    """
    refused = (outcome == _UNREACHABLE) & (code != PORT_UNREACHABLE) | (outcome == _TOO_BIG)
    return (outcome == _TIME_EXCEEDED) | refused & (quoted_hop_limit == 1)


def arrived_expired(outcome: Value, quoted_hop_limit: Value) -> Value:
    """Whether the router before this one may have forwarded a packet that it should have answered.

    If so, this one answers the next hop limit too, and that is its place.
    """
    return (outcome == _TIME_EXCEEDED) & (quoted_hop_limit == 0)


def weight(near: Value, near_lost: Value, far: Value, far_lost: Value) -> Value:
    """The bits of evidence in the repeats that each end answered, and those that drew nothing.

    It is the likelihood ratio against the impostor that fits them best. Without loss, a repeat at
    each end is worth two bits. A lost one counts against the pair: it may have met a silent branch.
    """
    bits = information(near + far_lost, far + near_lost)
    bits = bits - information(near, near_lost) - information(far, far_lost)
    return np.round(bits, 6) * (near * far > near_lost * far_lost)


def information(these: Value, those: Value) -> Value:
    """The bits that it takes to tell the order of so many of two kinds."""
    whole, one, other = (n * np.log2(np.maximum(n, 1)) for n in (these + those, these, those))
    return whole - one - other


def is_patchy(unanswered: Value) -> Value:
    """Whether a flow's losses at the two ends make it suspect: other branches may be silent."""
    return unanswered > 1


def weight_needed(suspect: Value) -> Value:
    return WEIGHT + (SUSPECT_WEIGHT - WEIGHT) * suspect


def silences_needed(suspect: Value) -> Value:
    return SILENCES + (SUSPECT_SILENCES - SILENCES) * suspect


def is_limited(lost: Value, asked_again: Value) -> Value:
    """Whether a router lost more replies than a lossy network would, as a drained bucket does."""
    return lost > np.maximum(1, LIMITED_SHARE * asked_again)


def flows_needed(branches: int, miss: float = MISSED_BRANCH) -> int:
    """To have met one more branch than these, if there were one and all were equally likely.
    This is the stopping rule of the multipath detection algorithm (Veitch et al., 2009)."""
    return math.ceil(math.log(miss / (branches + 1)) / math.log(branches / (branches + 1)))


def way_back(reply_hop_limit: int) -> int:
    """The routers that a reply has passed. It starts with one of three hop limits."""
    return next(first - reply_hop_limit for first in (64, 128, 255) if first >= reply_hop_limit)
