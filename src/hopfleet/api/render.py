"""A live trace as lines of text for a terminal."""

from collections.abc import Iterator

from hopfleet.api.answers import LiveHop, LiveTrace
from hopfleet.core.probes import PORT_UNREACHABLE
from hopfleet.maps.render import basis, milliseconds, table, unreachable


def live_trace(trace: LiveTrace) -> Iterator[str]:
    yield f"{trace.vantage} to {trace.target}"
    yield from table(
        (
            f"{hop.hop:2}",
            hop.address or "*",
            milliseconds(hop.rtt_ms),
            " ".join(f"MPLS {label}" for label in hop.mpls_labels),
            _remark(hop, trace.target),
        )
        for hop in trace.hops
    )
    if trace.ending:
        turn = f" through hops {trace.loop[0]} to {trace.loop[-1]}" if trace.loop else ""
        yield f"ending: {trace.ending}{turn}" + f", last hop {trace.last_hop}" * bool(
            trace.last_hop
        )
    yield from basis(trace.basis, trace.candidates)


def _remark(hop: LiveHop, target: str) -> str | None:
    if hop.outcome in ("time_exceeded", "unanswered"):
        return None
    if hop.outcome != "unreachable" and hop.code != PORT_UNREACHABLE:
        return hop.outcome.replace("_", " ")
    why = unreachable(hop.code)
    return f"reached ({why})" if hop.address == target else why
