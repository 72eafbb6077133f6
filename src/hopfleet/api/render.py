"""A live trace as lines of text for a terminal."""

from collections import Counter
from collections.abc import Iterator, Sequence

from hopfleet.api.answers import LiveHop, LiveTrace
from hopfleet.core.probes import PORT_UNREACHABLE
from hopfleet.maps.render import basis, milliseconds, source, table, unreachable

_CHANGES = {
    "path": "on another path",
    "branch": "on another branch",
    "ending": "with another end",
    "unconfirmed": "of which the map cannot tell",
}


def live_trace(trace: LiveTrace) -> Iterator[str]:
    yield f"{trace.vantage} to {trace.target}"
    yield from table(
        (
            f"{hop.hop:2}",
            hop.address or "*",
            hop.name,
            hop.asn and f"AS{hop.asn}",
            milliseconds(hop.rtt_ms),
            " ".join(f"MPLS {label}" for label in hop.mpls_labels),
            _remark(hop, trace.target),
            "not on the mapped path" * hop.unmapped,
        )
        for hop in trace.hops
    )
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
        yield from [source(trace.map, True)] * trace.partial


def in_brief(trace: LiveTrace) -> Iterator[str]:
    names = {hop.address: hop.name or hop.address for hop in trace.hops}
    ending = f"{trace.ending}{' (provisional)' * trace.provisional}"
    last = f" after {names.get(trace.last_hop)}" * bool(trace.last_hop)
    yield f"{trace.vantage} to {trace.prefix or trace.target}: {_verdict(trace)}; {ending}{last}"


def tally(traces: Sequence[LiveTrace], failed: int) -> str:
    counts = Counter(map(_changes, traces)) + Counter(failed=failed)
    parts = (f"{count:,} {words}" for words, count in counts.most_common())
    return f"Of {len(traces) + failed:,}: {', '.join(parts)}."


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
