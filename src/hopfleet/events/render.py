"""Events in words."""

from collections.abc import Iterator
from datetime import UTC, datetime
from itertools import zip_longest

from hopfleet.core.events import Event, Kind
from hopfleet.core.maintenance import Window
from hopfleet.maps.answers import DetailedRoute
from hopfleet.maps.render import noted, table


def headline(event: Event) -> str:
    subject = _labelled(event, event.prefix or (f"AS{event.asn}" if event.asn else "traffic"))
    subject += f" from {_labelled(event, event.vantage)}" if event.vantage else ""
    link = _link(event, event.near, event.far)
    place = f" at {link}" * bool(link)
    idle = ", or has lost its flows to a better route" * event.may_be_idle
    match event.kind:
        case Kind.LINK_DOWN:
            text = f"link {link} is down{idle}"
            text += f"; or else {_alternatives(event)} is down" if event.alternatives else ""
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
            text += f" beyond {_link(event, event.near, None)}" * bool(event.near)
        case Kind.REACHABLE:
            text = f"{subject} is reachable again"
        case Kind.LATENCY:
            before, after = event.rtt_before_ms or 0, event.rtt_after_ms or 0
            change = f"went from {before:.1f} to {after:.1f} ms"
            text = f"round trip of {subject}{place * (not event.links)} {change}"
            if event.links:
                how = "slower" if after > before else "faster"
                text = f"link {link} is {abs(after - before):.0f} ms {how}: {text}"
        case Kind.LOSS if event.state:
            text = f"link {link} loses {event.loss or 0:.0%} of round trips"
            text += f"; or else {_alternatives(event)} does" if event.alternatives else ""
        case Kind.LOSS:
            text = f"link {link} has stopped losing packets"
    text += ", and is flapping" * event.flapping
    return (
        text + ", as planned" * event.planned + ", though its maintenance is over" * event.overdue
    )


def window(it: Window) -> Iterator[str]:
    subject = noted(", ".join([*it.routers, *map(" <> ".join, it.links)]), it.note)
    when = f"from {moment(it.since)} until {moment(it.until)}"
    yield f"maintenance {it.id}: {subject} {when}, by {it.by}"


def _labelled(event: Event, key: str) -> str:
    return noted(key, event.labels.get(key))


def _link(event: Event, near: str | None, far: str | None) -> str:
    """The near address is the one by which a flow entered its router, so only the far one's label
    is the link's."""
    ends = [event.routers.get(near, near)] if near else []
    if far:
        name = event.routers.get(far)
        ends.append(noted(name or far, name and far, event.labels.get(far)))
    return " > ".join(ends)


def _alternatives(event: Event) -> str:
    first, *others = event.alternatives
    return _link(event, first.near, first.far) + f" or one of {len(others)} more" * bool(others)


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
    lines += (f"link {_link(event, each.near, each.far)}" for each in event.links)
    lines += (f"or else {_link(event, each.near, each.far)}" for each in event.alternatives)
    lines += ["origins: " + ", ".join(_labelled(event, f"AS{it}") for it in event.asns)] * bool(
        event.asns
    )
    if example := event.example:
        start, end = (_labelled(event, each) for each in (example.vantage, example.prefix))
        lines.append(f"{start} to {example.target} in {end}:")
        # A round asks few hops of one flow, so a gap in the earlier path need be no silence.
        ways = (
            [noted(each, event.routers.get(each)) if each else gap for each in way]
            for way, gap in ((example.before, "?"), (example.after, "*"))
        )
        rows = [(f"{n:3}", *both) for n, both in enumerate(zip_longest(*ways, fillvalue=""), 1)]
        lines += table([("hop", "before", "after"), *rows])
    yield from (f"      {each}" for each in lines)
