"""Events in words."""

from collections.abc import Iterator, Sequence
from datetime import UTC, datetime
from itertools import zip_longest

from hopfleet.core.events import Event, Kind, Link
from hopfleet.maps.answers import DetailedRoute
from hopfleet.maps.render import table


def headline(event: Event) -> str:
    subject = event.prefix or (f"AS{event.asn}" if event.asn else "traffic")
    subject += f" from {event.vantage}" * bool(event.vantage)
    link = " > ".join(filter(None, (event.near, event.far)))
    place = f" at {link}" * bool(link)
    idle = ", or has lost its flows to a better route" * event.may_be_idle
    match event.kind:
        case Kind.LINK_DOWN:
            text = f"link {link} is down{idle}"
            text += f"; or else {_some(event.alternatives)} is down" if event.alternatives else ""
        case Kind.LINK_UNUSED:
            text = f"link {link} works, but its flows have left it"
        case Kind.LINK_UP:
            text = f"link {link} is up again"
        case Kind.ROUTER_DOWN:
            text = f"router {event.router} is down{idle}"
        case Kind.ROUTER_UP:
            text = f"router {event.router} is up again"
        case Kind.REROUTED:
            text = f"{subject} is {'rerouted' if event.state else 'routed as before'}{place}"
        case Kind.UNREACHABLE:
            is_vague = event.state.startswith("partly") and not (event.prefix or event.vantage)
            text = f"{subject} is {'partly ' * is_vague}unreachable"
            text += f" beyond {event.near}" * bool(event.near)
        case Kind.REACHABLE:
            text = f"{subject} is reachable again"
        case Kind.LATENCY:
            before, after = event.rtt_before_ms or 0, event.rtt_after_ms or 0
            text = f"round trip of {subject}{place} went from {before:.1f} to {after:.1f} ms"
        case Kind.LOSS if event.state:
            text = f"link {link} loses {event.loss or 0:.0%} of round trips"
            text += f"; or else {_some(event.alternatives)} does" if event.alternatives else ""
        case Kind.LOSS:
            text = f"link {link} has stopped losing packets"
    return text + ", and is flapping" * event.flapping


def _some(links: Sequence[Link]) -> str:
    return f"{links[0].near} > {links[0].far}" + f" or one of {len(links) - 1} more" * (
        len(links) > 1
    )


def moment(unix_time: float) -> str:
    return f"{datetime.fromtimestamp(unix_time, UTC):%Y-%m-%dT%H:%M:%SZ}"


def line(event: Event) -> Iterator[str]:
    reach = f" (paths: {event.paths:,})" * bool(event.paths)
    yield f"{event.id:4}  {moment(event.first_seen)}  {event.kind:11}  {headline(event)}{reach}"


def since_mapped(route: DetailedRoute) -> Iterator[str]:
    if route.events:
        yield "Events that have touched this path since its round began:"
    for event in route.events:
        yield from line(event)
    if route.events_unknown:
        yield "No leader answers, so the fleet cannot tell which events have touched this path."


def in_full(event: Event) -> Iterator[str]:
    yield from line(event)
    lines = [
        f"last normal {moment(event.last_normal)}, confirmed {moment(event.confirmed)}",
        f"vantages: {event.vantages:,}, prefixes: {event.prefixes:,}, by map {event.map}",
    ]
    lines += (f"link {each.near} > {each.far}" for each in event.links)
    lines += (f"or else {each.near} > {each.far}" for each in event.alternatives)
    if example := event.example:
        lines.append(f"{example.vantage} to {example.target} in {example.prefix}:")
        # A round asks few hops of one flow, so a gap in the earlier path need be no silence.
        ways = [each or "?" for each in example.before], [each or "*" for each in example.after]
        rows = [(f"{n:3}", *both) for n, both in enumerate(zip_longest(*ways, fillvalue=""), 1)]
        lines += table([("hop", "before", "after"), *rows])
    yield from (f"      {each}" for each in lines)
