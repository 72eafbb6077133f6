"""Which token bucket, if any, explains a router's misses.

A *miss* is a probe that a router should have answered, and did not. Replaying its replies through a
bucket of some rate tells how many tokens were in use as each probe came. If that is its limit, the
misses are the probes that found more in use than any answered one did, again after each refill.
Loss and per-packet balancers take probes whatever the bucket holds, and an outage refills nothing.
"""

from itertools import compress

import numpy as np
from numpy.typing import NDArray

from hopfleet.core.bookings import LONGEST_DELAY_S
from hopfleet.core.findings import LimitKind as Kind

# When it left, half its round trip, and whether an Unreachable was due. The booking loop's `Reply`.
PROBE = np.dtype([("at", "f8"), ("delay_s", "f4"), ("vantage", "i2"), ("refused", "i2")])

# A tie goes to the commonest, which come first.
RATES = np.array([1, 10, 2, 5, 20, 50, 3, 4, 6, 8, 15, 25, 30, 40, 1.5, 2.5, 7, 12])
HIGH_RATES = np.array([100, 200, 500, 1000, 60, 75, 150, 250, 300, 400])  # for budgets above them
SHIPPED, ODD_NATS = 6, 3.0  # so many of the first are vendors' defaults; others need more evidence
NEAR = 0.25  # of a rate
LARGEST_BURST, LONGEST_BURST_S = 10, 5.0  # whichever is more
LINUX_BURST = 6  # for each source, at 10 a second, or 1 in older kernels
JITTERS_S = np.array([0, 0.04, 0.1])  # by which the times of two probes may be out of step
STRAYS, STRAY_PART = 3, 0.05  # replies in a row that took no token then, and their part of all
SAME_SLOT_S = 0.005  # by which a shard may misjudge the calendar's clock
STALL_S, STALLED_PART = 1.0, 0.25  # if more replies are late, the router is slow
NATS = 12.0  # by which a limit must be likelier than misses at random
NATS_PER_MISS = 3.0  # between two limits, of which one is commoner and the other explains more
REFILLS, SURE_MISSES = 3, 2  # that it must explain, and half of the sure ones
# A silent branch takes half of a flow's probes at any speed, so a bucket must beat a coin.
WAVERING_NATS = 8.0
CURE = 4  # times fewer misses
BASELINE_S = 10.0  # before the first miss
WINDOW_S, USED_UP, SHUT_RUN = 10.0, 0.8, 5  # a usual window; of its replies; misses in a row
# A router of a lower rate is overrun so far that the replies that are lost do not matter.
MILD_RATE, MILD_DROPS = 15, 6
DEPTH_STEP = 0.25  # of a token

Probes = NDArray[np.void]
Mask = NDArray[np.bool_]
Rows = NDArray[np.int64]
Reals = NDArray[np.float64]


def explain(
    replies: Probes,
    misses: list[tuple[float, int, bool, bool]],
    since: float,
    likely: dict[tuple[Kind, float], float],
    configured: float,
    wavers: bool = False,
) -> dict[Kind, float]:
    """The limits that dropped the misses, which are as in `core.bookings.Miss`. All are known
    from `since` on. `likely` has the limits that need fewer nats than others. It `wavers` if
    most of the misses lay behind a per-packet balancer."""
    unanswered = np.array([(at, 0, vantage, refused) for at, vantage, refused, _ in misses], PROBE)
    is_kept = ~were_late(unanswered, replies)
    unanswered, misses = unanswered[is_kept], list(compress(misses, is_kept))
    probes = np.concatenate([replies, unanswered])
    order = _by_arrival(probes, replies)
    probes, missed = probes[order], order >= len(replies)
    sure = np.array([False] * len(replies) + [miss[-1] for miss in misses], bool)[order]
    found: dict[Kind, float] = {}
    rates = np.concatenate([RATES, HIGH_RATES[configured > 1.5 * HIGH_RATES]])
    needed = np.full((len(Kind), len(rates)), NATS)
    needed[:, SHIPPED : len(RATES)] += ODD_NATS
    for (kind, rate), nats in likely.items():
        needed[kind, np.isclose(rates, rate)] = min(nats, NATS)
    while sure.sum() >= SURE_MISSES:
        scopes = _scopes(probes)
        if _spares_others(probes, missed):
            scopes = {Kind.UNREACHABLES: scopes[Kind.UNREACHABLES]}
        elif _hits_others(probes, missed):
            del scopes[Kind.UNREACHABLES]
        fits = [
            (*fit, kind)
            for kind, rows in scopes.items()
            if kind not in found
            if (
                fit := _fit(
                    probes[rows], missed[rows], sure[rows], kind, since, rates, needed[kind], wavers
                )
            )
        ]
        if not np.ptp(probes["vantage"]):  # one vantage cannot overturn a limit for each source
            for_each = {rate for _, rate, _, kind in fits if kind is Kind.SOURCE}
            for_each &= {*rates[needed[Kind.SOURCE] < needed[Kind.TOTAL]].tolist()}
            same = {(rate, Kind.TOTAL) for rate in (*for_each, found.get(Kind.SOURCE))}
            fits = [fit for fit in fits if (fit[1], fit[3]) not in same]
        if not fits:
            common = rates[needed[Kind.TOTAL] < NATS]
            if not found and (
                total := _crowded_out(probes, missed, sure, since, common)
                or _by_window(probes, missed, sure, common)
                or _despite_loss(probes, missed, sure, since, rates[rates >= MILD_RATE], wavers)
            ):
                found[Kind.TOTAL] = total
            break
        _, rate, dropped, kind = max(fits, key=lambda fit: fit[0])
        found[kind], rows = rate, scopes[kind][dropped]
        probes, missed, sure = (np.delete(each, rows) for each in (probes, missed, sure))
    return found


def has_outrun(replies: Probes, kind: Kind, rate: float, known: float = 0.0) -> bool:
    """Whether no such limit could have given these. `known` is a `depth` that it has shown."""
    return depth(replies, kind, rate) >= max(float(_largest_burst(np.array(rate))), 2 * known)


def depth(replies: Probes, kind: Kind, rate: float) -> float:
    """The most tokens that they would have had in use."""
    probes, rates = replies.copy(), np.array([rate])
    probes = probes[_by_arrival(probes, replies)]
    probes = probes[_scopes(probes)[kind]]
    return float(_in_use(probes, np.arange(len(probes)), kind, rates).max(initial=0))


def were_late(misses: Probes, replies: Probes) -> Mask:
    """Which were answered after all, or lie beside a reply that a stall has held up."""
    late = replies[replies["delay_s"] > LONGEST_DELAY_S]
    apart_s = abs(misses["at"][:, None] - late["at"])
    is_own = (apart_s < SAME_SLOT_S) & (misses["vantage"][:, None] == late["vantage"])
    if not len(late):
        return np.zeros(len(misses), bool)
    usual_s = np.quantile(replies["delay_s"], 1 - STALLED_PART)
    is_stalled = (late["delay_s"] > usual_s + LONGEST_DELAY_S) & (late["refused"] == 0)
    return np.asarray((is_own | (is_stalled & (apart_s < STALL_S))).any(axis=1))


def _by_arrival(probes: Probes, replies: Probes) -> Rows:
    """Add each vantage's delay to the probes' times, and return their order."""
    delays_s = np.full(probes["vantage"].max(initial=0) + 1, LONGEST_DELAY_S)
    np.minimum.at(delays_s, replies["vantage"], replies["delay_s"])
    probes["at"] += delays_s[probes["vantage"]]
    return np.argsort(probes["at"], kind="stable")


def _scopes(probes: Probes) -> dict[Kind, Rows]:
    """The probes that each kind of limit counts. A tie goes to the first, which slows fewest."""
    return {
        Kind.UNREACHABLES: np.flatnonzero(probes["refused"]),
        Kind.SOURCE: np.argsort(probes["vantage"], kind="stable"),
        Kind.TOTAL: np.arange(len(probes)),
    }


def _spares_others(probes: Probes, missed: Mask) -> bool:
    """Whether only Unreachables are missed, though many other errors were asked for meanwhile."""
    is_near = probes["at"] >= probes["at"][missed].min() - BASELINE_S
    refused, missed = probes["refused"][is_near] != 0, missed[is_near]
    return bool(refused[missed].all() and -missed.sum() * np.log(refused.mean()) > NATS / 3)


def _hits_others(probes: Probes, missed: Mask) -> bool:
    """Whether more other errors than Unreachables were missed, for as long as those were."""
    if not len(rows := np.flatnonzero(missed & (probes["refused"] != 0))):
        return False
    return bool(missed[rows[0] : rows[-1] + 1].sum() > 2 * len(rows))


def _in_use(probes: Probes, replies_before: Rows, kind: Kind, rates: Reals) -> Reals:
    """The tokens that its bucket lacks, by rate and probe."""
    gaps_s = np.diff(probes["at"], prepend=probes["at"][:1])
    if kind is Kind.SOURCE:  # a gap that fills any bucket comes before each source
        gaps_s[np.diff(probes["vantage"], prepend=-1) != 0] = len(probes)
    drawn = replies_before - rates[:, None] * np.cumsum(gaps_s)
    return np.asarray(drawn - np.minimum.accumulate(drawn, axis=1))


def _largest_burst(rates: Reals) -> Reals:
    return np.maximum(LARGEST_BURST, LONGEST_BURST_S * rates)


def _fit(
    probes: Probes,
    missed: Mask,
    sure: Mask,
    kind: Kind,
    since: float,
    rates: Reals,
    needed: Reals,
    wavers: bool,
) -> tuple[float, float, Mask] | None:
    """The best bucket's score, its rate, and the misses that it drops."""
    if sure.sum() < SURE_MISSES or missed.all():
        return None
    at, vantage = probes["at"], probes["vantage"]
    replies_before: Rows = np.cumsum(~missed) - ~missed
    in_use = _in_use(probes, replies_before, kind, rates)
    most = in_use[:, ~missed].max(axis=1)
    usually = np.quantile(in_use[:, ~missed], 1 - STRAY_PART, axis=1, method="higher")
    depths = np.c_[most[:, None] - rates[:, None] * JITTERS_S, np.maximum(usually, most - STRAYS)]
    is_empty = in_use[:, None] > depths[..., None] + 1e-6  # by rate, depth and probe
    is_empty &= (most < _largest_burst(rates))[:, None, None]

    # Loss may be one vantage's, or come and go, so only the probes beside the misses are compared.
    is_near = (at >= max(at[missed].min() - BASELINE_S, since)) & (at <= at[missed].max())
    answered = ~missed & is_near & np.isin(vantage, vantage[missed])
    drops, lucky = is_empty[..., missed].sum(axis=2), is_empty[..., answered].sum(axis=2)
    lost, usual = missed.sum() - drops, answered.sum() - lucky
    nats = _nats(drops, lucky, lost, usual)
    refills = np.where(is_empty[..., missed], replies_before[missed], -1)
    given = refills.max(axis=2) - np.where(refills < 0, len(probes), refills).min(axis=2)
    refills = (np.diff(np.maximum.accumulate(refills, axis=2), prepend=-1) > 0).sum(axis=2)
    holds = (nats >= needed[:, None]) & (refills * NATS >= needed[:, None] * REFILLS)
    # Some deep bucket runs dry just as any spell of loss begins. A true one stays dry for long.
    holds &= given >= most[:, None] - LARGEST_BURST
    holds &= (drops * usual > lost * lucky) & (drops > lucky)
    if wavers:
        holds &= _beats_a_coin(drops, lucky)
    holds &= is_empty[..., sure].sum(axis=2) >= max(SURE_MISSES, sure.sum() / 2)
    scores = (drops - lucky + (NATS - needed[:, None]) / NATS_PER_MISS) * holds
    rate, deep = np.unravel_index(scores.argmax(), scores.shape)
    if scores[rate, deep] <= 0:
        return None
    # While one vantage asks, a limit for each source looks like one for all. Taking the lowest
    # for one for all would cost far more time than the other mistake costs drops.
    score, is_lowest = scores[rate, deep], rates[rate] == rates.min()
    if kind is Kind.TOTAL and is_lowest and most[rate] > 1:
        score /= 2
    if kind is Kind.SOURCE and not (is_lowest or -0.5 < most[rate] + 1 - LINUX_BURST < 1.5):
        score -= 0.5
    # A few refills cannot tell a common rate from one near it, if both drop as many of the misses.
    is_alike = np.isclose(rates[rate], rates, NEAR) & (drops.max(axis=1) >= drops[rate, deep])
    return float(score), float(rates[is_alike.argmax()]), is_empty[rate, deep] & missed


def _crowded_out(
    probes: Probes, missed: Mask, sure: Mask, since: float, rates: Reals
) -> float | None:
    """No replay fits a bucket that other people drain too. This is the highest of the rates that
    the router has never outrun, and at half of which it hardly misses."""
    at, is_known = probes["at"], probes["at"] >= since
    is_known &= np.isin(probes["vantage"], probes["vantage"][missed])  # loss may be one vantage's
    in_last_second = np.arange(len(at)) - at.searchsorted(at - 1)
    for rate in sorted(rates.tolist(), reverse=True):
        is_crowded = in_last_second > rate / 2
        usual, lost, lucky, drops = np.bincount((2 * is_crowded + missed)[is_known], minlength=4)
        is_cured = CURE * lost * (drops + lucky) <= drops * (lost + usual)
        is_sure = CURE * np.count_nonzero(sure & is_crowded) >= drops  # wrong guesses crowd too
        if is_cured and is_sure and _nats(drops, lucky, lost, usual) >= NATS:
            in_use = _in_use(probes, np.cumsum(~missed) - ~missed, Kind.TOTAL, np.array([rate]))
            return rate if in_use.max() < _largest_burst(rate) else None
    return None


def _by_window(probes: Probes, missed: Mask, sure: Mask, rates: Reals) -> float | None:
    """The highest of the rates whose window was used up before each of several runs of misses.
    Two windows' replies may come in a row, and no more."""
    edges = np.flatnonzero(np.diff(missed, prepend=False, append=False)).reshape(-1, 2)
    runs = edges[edges[:, 1] - edges[:, 0] >= SHUT_RUN]
    sure_in = np.array([sure[first:after].sum() for first, after in runs])
    if np.count_nonzero(sure_in) < 2 or 2 * sure_in.sum() < sure.sum():
        return None
    at, replies_at = probes["at"], probes["at"][~missed]
    given = replies_at.searchsorted(at) - replies_at.searchsorted(at - WINDOW_S)
    allowed = rates * WINDOW_S
    fits = (given[runs[sure_in > 0, 0]].min() >= USED_UP * allowed) & (given.max() <= 2 * allowed)
    return float(rates[fits].max()) if fits.any() else None


def _despite_loss(
    probes: Probes, missed: Mask, sure: Mask, since: float, rates: Reals, wavers: bool
) -> float | None:
    """A reply that is lost has taken a token too. So while a bucket stays dry, the replay of its
    replies falls ever further behind it. This is the rate that fits once those are counted."""
    at, vantage = probes["at"], probes["vantage"]
    counted = (at >= max(at[missed].min() - BASELINE_S, since)) & (at <= at[missed].max())
    counted &= np.isin(vantage, vantage[missed])
    counted[1:] &= ~missed[:-1]  # or a stall would count many times
    if (counted & sure).sum() < 2 * MILD_DROPS or missed[counted].all():
        return None
    is_miss, best = missed[counted], (NATS + ODD_NATS, 0.0)
    in_use = _in_use(probes, np.cumsum(~missed) - ~missed, Kind.TOTAL, rates)
    most, in_use = in_use[:, ~missed].max(axis=1), in_use[:, counted]
    excess = (in_use[:, is_miss].mean(axis=1) - in_use.mean(axis=1)) * np.sqrt(is_miss.sum())
    may_fit = (most > 1) & (most < LARGEST_BURST) & (excess > in_use.std(axis=1))
    for rate, seen in zip(rates[may_fit].tolist(), most[may_fit].tolist(), strict=True):
        for deep in seen, seen - DEPTH_STEP, seen - 2 * DEPTH_STEP, np.ceil(seen - DEPTH_STEP):
            levels = _with_lost_replies(at, missed, rate, float(deep))[counted]
            for is_empty in levels > deep, levels > deep - DEPTH_STEP:
                usual, lost, lucky, drops = np.bincount(2 * is_empty + is_miss, minlength=4)
                is_sure = (sure[counted] & is_empty).sum() >= max(MILD_DROPS, drops / 2)
                is_dry = _beats_a_coin(drops, lucky) if wavers else 2 * drops > lucky
                if is_sure and is_dry and drops * usual > lost * lucky:
                    best = max(best, (float(_nats(drops, lucky, lost, usual)), rate))
    return best[1] or None


def _with_lost_replies(at: Reals, missed: Mask, rate: float, deep: float) -> Reals:
    """The tokens in use at each probe. A lone miss takes one if there is any, and gives it back
    when a reply shows that it did not."""
    levels, level, doubtful, was_missed = [], 0.0, 0, False
    refills = rate * np.diff(at, prepend=at[0])
    for refill, is_missed in zip(refills.tolist(), missed.tolist(), strict=True):
        if (level := level - refill) <= 0:
            level = doubtful = 0
        levels.append(level)
        if is_missed and level <= deep and not was_missed:
            level, doubtful = level + 1, doubtful + 1
        elif not is_missed and level > deep and doubtful:
            doubtful -= 1
        elif not is_missed:
            level += 1
        was_missed = is_missed
    return np.array(levels)


def _beats_a_coin(drops: Rows, lucky: Rows) -> Mask:
    nats = (drops + lucky) * np.log(2) - _entropy(drops, lucky)
    return np.asarray((drops > lucky) & (nats >= WAVERING_NATS))


def _nats(drops: Rows, lucky: Rows, lost: Rows, usual: Rows) -> Reals:
    """By which two kinds of probe are likelier to differ in their misses than not."""
    return _entropy(drops + lost, lucky + usual) - _entropy(drops, lucky) - _entropy(lost, usual)


def _entropy(a: Rows, b: Rows) -> Reals:
    """Of so many misses and replies, in nats.

    >>> round(float(_entropy(np.array(1), np.array(1))), 2)
    1.39
    """
    whole, first, second = (n * np.log(np.maximum(n, 1)) for n in (a + b, a, b))
    return np.asarray(whole - first - second)
