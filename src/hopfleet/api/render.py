"""A live trace as lines of text for a terminal."""

from collections.abc import Iterator

from hopfleet.api.answers import LiveHop, LiveTrace
from hopfleet.maps.render import milliseconds, table

# Destination Unreachable, by code (RFC 4443, 3.1).
_UNREACHABLE = {
    0: "no route",
    1: "administratively prohibited",
    2: "beyond the source's scope",
    3: "address unreachable",
    4: "port unreachable",
    5: "source address refused",
    6: "reject route",
}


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


def _remark(hop: LiveHop, target: str) -> str | None:
    if hop.outcome in ("time_exceeded", "unanswered"):
        return None
    if hop.outcome != "unreachable":
        return hop.outcome.replace("_", " ")
    why = _UNREACHABLE.get(hop.code, f"unreachable, code {hop.code}")
    return f"reached ({why})" if hop.address == target else why
