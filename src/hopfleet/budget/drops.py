"""Which token bucket, if any, explains a router's misses.

A *miss* is a probe that a router should have answered, and did not. Replaying its replies through a
bucket of some rate tells how many tokens were in use as each probe came. If that is its limit, the
misses are the probes that found more in use than any answered one did, again after each refill.
Loss and per-packet balancers take probes whatever the bucket holds, and an outage refills nothing.
"""

import numpy as np
from numpy.typing import NDArray

from hopfleet.core.bookings import LONGEST_DELAY_S
from hopfleet.core.findings import LimitKind as Kind

# When it left, half its round trip, and whether an Unreachable was due. The booking loop's `Reply`.
PROBE = np.dtype([("at", "f8"), ("delay_s", "f4"), ("vantage", "i2"), ("refused", "i2")])

# A tie goes to the commonest, which come first.
RATES = np.array([1, 10, 2, 5, 20, 50, 3, 4, 6, 8, 15, 25, 30, 40, 1.5, 2.5, 7, 12])
LARGEST_BURST, LONGEST_BURST_S = 10, 5.0  # whichever is more
LINUX_BURST = 6  # for each source, at 10 a second, or 1 in older kernels
JITTERS_S = np.array([0, 0.04, 0.1])  # by which the times of two probes may be out of step
NATS = 12.0  # by which a limit must be likelier than misses at random
REFILLS, SURE_MISSES = 3, 2  # that it must explain, and half of the sure ones
BASELINE_S = 10.0  # before the first miss

Probes = NDArray[np.void]
Mask = NDArray[np.bool_]


def explain(
    replies: Probes, misses: list[tuple[float, int, bool, bool]], since: float
) -> dict[Kind, float]:
    """The limits that dropped the misses, which are as in `core.bookings.Miss`. All are known
    from `since` on."""
    unanswered = np.array([(at, 0, vantage, refused) for at, vantage, refused, _ in misses], PROBE)
    probes = np.concatenate([replies, unanswered])
    delays_s = np.full(probes["vantage"].max(initial=0) + 1, LONGEST_DELAY_S)
    np.minimum.at(delays_s, replies["vantage"], replies["delay_s"])
    probes["at"] += delays_s[probes["vantage"]]
    order = np.argsort(probes["at"], kind="stable")
    probes, missed = probes[order], order >= len(replies)
    sure = np.array([False] * len(replies) + [miss[-1] for miss in misses], bool)[order]
    found: dict[Kind, float] = {}
    while sure.sum() >= SURE_MISSES:
        scopes = {  # a tie goes to the one that slows the fewest probes
            Kind.UNREACHABLES: np.flatnonzero(probes["refused"]),
            Kind.SOURCE: np.argsort(probes["vantage"], kind="stable"),
            Kind.TOTAL: np.arange(len(probes)),
        }
        fits = [
            (*fit, kind)
            for kind, rows in scopes.items()
            if kind not in found
            and (fit := _fit(probes[rows], missed[rows], sure[rows], kind, since))
        ]
        if not fits:
            break
        _, rate, dropped, kind = max(fits, key=lambda fit: fit[0])
        found[kind], rows = rate, scopes[kind][dropped]
        probes, missed, sure = (np.delete(each, rows) for each in (probes, missed, sure))
    return found


def _fit(
    probes: Probes, missed: Mask, sure: Mask, kind: Kind, since: float
) -> tuple[float, float, Mask] | None:
    """The best bucket's score, its rate, and the misses that it drops."""
    if sure.sum() < SURE_MISSES or missed.all():
        return None
    at, vantage = probes["at"], probes["vantage"]
    gaps_s = np.diff(at, prepend=at[0])
    is_first = (np.diff(vantage, prepend=-1) != 0) & (kind is Kind.SOURCE)  # of its bucket
    gaps_s[is_first] = len(at)  # which fills any
    replies_before: NDArray[np.int64] = np.cumsum(~missed) - ~missed
    drawn = replies_before - RATES[:, None] * np.cumsum(gaps_s)
    in_use = drawn - np.minimum.accumulate(drawn, axis=1)  # by rate and probe
    most = in_use[:, ~missed].max(axis=1)
    # By rate, jitter and probe.
    is_empty = in_use[:, None] > (most[:, None] - RATES[:, None] * JITTERS_S)[..., None] + 1e-6
    is_empty &= (most < np.maximum(LARGEST_BURST, LONGEST_BURST_S * RATES))[:, None, None]

    # Loss may be one vantage's, or come and go, so only the probes beside the misses are compared.
    is_near = (at >= max(at[missed].min() - BASELINE_S, since)) & (at <= at[missed].max())
    answered = ~missed & is_near & np.isin(vantage, vantage[missed])
    drops, lucky = is_empty[..., missed].sum(axis=2), is_empty[..., answered].sum(axis=2)
    lost, usual = missed.sum() - drops, answered.sum() - lucky
    nats = _entropy(drops + lost, lucky + usual) - _entropy(drops, lucky) - _entropy(lost, usual)
    refills = np.where(is_empty[..., missed], replies_before[missed], -1)
    refills = (np.diff(np.maximum.accumulate(refills, axis=2), prepend=-1) > 0).sum(axis=2)
    holds = (nats >= NATS) & (refills >= REFILLS) & (drops * usual > lost * lucky)
    holds &= is_empty[..., sure].sum(axis=2) >= max(SURE_MISSES, sure.sum() / 2)
    scores = (drops - lucky) * holds
    rate, jitter = np.unravel_index(scores.argmax(), scores.shape)
    if scores[rate, jitter] <= 0:
        return None
    # While one vantage asks, a limit for each source looks like one for all.
    is_unlikely = kind is Kind.SOURCE and round(most[rate]) + 1 < LINUX_BURST
    score = scores[rate, jitter] - is_unlikely / 2
    return float(score), float(RATES[rate]), is_empty[rate, jitter] & missed


def _entropy(a: NDArray[np.int64], b: NDArray[np.int64]) -> NDArray[np.float64]:
    """Of so many misses and replies, in nats.

    >>> round(float(_entropy(np.array(1), np.array(1))), 2)
    1.39
    """
    whole, first, second = (n * np.log(np.maximum(n, 1)) for n in (a + b, a, b))
    return np.asarray(whole - first - second)
