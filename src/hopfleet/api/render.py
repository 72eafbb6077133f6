"""A live trace as lines of text for a terminal."""

from collections import Counter
from collections.abc import Iterator, Sequence

from hopfleet.api.answers import DrainCheck, LiveHop, LiveTrace
from hopfleet.core.probes import PORT_UNREACHABLE
from hopfleet.evidence.loss import LIMIT_COST, Count
from hopfleet.maps.render import basis, milliseconds, source, table, unreachable

USUAL_LOSS = 0.01

_COUNTED = "replies", "loss", "forward", *(f"{it:>9}" for it in ("least", "median", "worst"))
_CHANGES = {
    "path": "on another path",
    "branch": "on another branch",
    "ending": "with another end",
    "unconfirmed": "of which the map cannot tell",
}


def live_trace(trace: LiveTrace) -> Iterator[str]:
    yield f"{trace.vantage} to {trace.target}"
    is_counted = any(hop.sent for hop in trace.hops)
    rows = [
        (
            f"{hop.hop:2}",
            hop.address or "*",
            hop.name,
            hop.asn and f"AS{hop.asn}",
            *_counts(hop),
            *map(milliseconds, (hop.rtt_ms, hop.median_ms, hop.worst_ms)),
            hop.mapped_ms and f"(mapped {hop.mapped_ms:.1f})",
            " ".join(f"MPLS {label}" for label in hop.mpls_labels),
            _remark(hop, trace.target),
            "not on the mapped path" * hop.unmapped,
            hop.label,
        )
        for hop in trace.hops
    ]
    yield from table([(*[""] * 4, *_COUNTED, *[""] * 5)] * is_counted + rows)
    yield from _troubles(trace)
    if trace.ending:
        turn = f" through hops {trace.loop[0]} to {trace.loop[-1]}" if trace.loop else ""
        yield f"ending: {trace.ending}{turn}" + f", last hop {trace.last_hop}" * bool(
            trace.last_hop
        )
    if trace.provisional:
        yield "provisional: a late or further reply may change that; --thorough waits for it"
    else:
        yield from basis(trace.basis, trace.candidates)
    if trace.map:
        yield f"beside map {trace.map}'s path to {trace.prefix}: {_verdict(trace)}"
        yield from [source(trace.map, True, trace.why_partial)] * trace.partial


def in_brief(trace: LiveTrace) -> Iterator[str]:
    names = {hop.address: hop.name or hop.address for hop in trace.hops}
    ending = f"{trace.ending}{' (provisional)' * trace.provisional}"
    last = f" after {names.get(trace.last_hop)}" * bool(trace.last_hop)
    yield f"{trace.vantage} to {trace.prefix or trace.target}: {_verdict(trace)}; {ending}{last}"
    yield from (f"  {each}" for each in _troubles(trace))


def tally(traces: Sequence[LiveTrace], failed: int) -> str:
    counts = Counter(map(_changes, traces)) + Counter(failed=failed)
    parts = (f"{count:,} {words}" for words, count in counts.most_common())
    slow, lossy = sum(bool(it.slower) for it in traces), sum(bool(it.lossy) for it in traces)
    troubles = f" Slower than mapped: {slow:,}." * bool(slow) + f" Lossy: {lossy:,}." * bool(lossy)
    return f"Of {len(traces) + failed:,}: {', '.join(parts)}.{troubles}"


def drain_check(check: DrainCheck) -> Iterator[str]:
    yield f"{len(check.crossing)} of {check.flows} flows still cross {check.subject}"
    for some, words in (
        (check.crossing, ""),
        (check.silent, "cannot tell of {}, as nothing answers where they crossed"),
        (check.cut_off, "{} end otherwise than in the map"),
    ):
        yield from [words.format(len(some))] * bool(some and words)
        yield from (f"  {line}" for each in some for line in in_brief(each))
    yield from [f"{len(check.failures)} could not be traced"] * bool(check.failures)
    yield from (f"  {each}" for each in check.failures)
    yield f"these flows crossed it in map {check.map}"


def _counts(hop: LiveHop) -> tuple[str, str, str]:
    if not hop.sent:
        return "", "", ""
    own = 1 - (hop.received or 0) / hop.sent
    return f"{hop.received}/{hop.sent}".rjust(7), f"{own:4.0%}", f"{hop.forward_loss:7.0%}"


def _troubles(trace: LiveTrace) -> Iterator[str]:
    names = {hop.hop: f"hop {hop.hop} ({hop.name or hop.address})" for hop in trace.hops}
    if it := trace.slower:
        where = f"between {names.get(it.near, 'the vantage')} and {names[it.far]}"
        yield f"slower than mapped by {it.ms:.0f} ms, beginning {where}"
    if any(hop.sent for hop in trace.hops):
        yield from _losses(trace, names)


def _losses(trace: LiveTrace, names: dict[int, str]) -> Iterator[str]:
    heard = [hop for hop in trace.hops if hop.received]
    if first := next((hop.forward_loss for hop in heard), 0):
        yield f"loss: {first:.0%} from the first hop on, as on the vantage's own link"
    for it in trace.lossy:
        others = "".join(f", or else before {names[each]}" for each in it.alternatives)
        yield f"loss: {it.loss:.0%} between {names[it.near]} and {names[it.far]}{others}"
    own = [hop for hop in heard if _loses_alone(hop)]
    if not (first or trace.lossy):
        yield "no loss continues down the path"
    for hop in own:
        why = "limits its replies" + ", or the last link loses" * (hop is heard[-1])
        yield f"{names[hop.hop]} {why}"


def _loses_alone(hop: LiveHop) -> bool:
    count = Count(hop.sent or 0, (hop.sent or 0) - (hop.received or 0))
    level = max(hop.forward_loss or 0, USUAL_LOSS)
    return count.share > level and count.fit(count.share) - count.fit(level) > LIMIT_COST


def _changes(trace: LiveTrace) -> str:
    words = " and ".join(_CHANGES[each] for each in trace.changes)
    return (words or "as mapped") if trace.map else "in no map"


def _verdict(trace: LiveTrace) -> str:
    first = next((hop for hop in trace.hops if hop.unmapped), None)
    where = f", from hop {first.hop} ({first.name or first.address})" if first else ""
    return _changes(trace) + where


def _remark(hop: LiveHop, target: str) -> str | None:
    if hop.outcome in ("time_exceeded", "unanswered"):
        return None
    if hop.outcome != "unreachable" and hop.code != PORT_UNREACHABLE:
        return hop.outcome.replace("_", " ")
    why = unreachable(hop.code)
    return f"reached ({why})" if hop.address == target else why
