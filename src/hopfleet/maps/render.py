"""Answers as lines of text for a terminal."""

from collections import defaultdict
from collections.abc import Iterable, Iterator, Sequence, Sized
from datetime import UTC, datetime

from hopfleet.maps import answers

_NO_ADDRESS = {"silent": "*", "unknown": "?"}
_ENDINGS = {
    "reached": "the target answered",
    "dark": "nothing answers after the last hop",
    "unreachable": "a router called the target unreachable",
    "packet_too_big": "a router called the probe too big",
    "loop": "the path loops",
    "no_reply": "no router answered",
    "hop_limit": "the path was still going on at the last hop limit tried",
    "blocked": "it is on the blocklist",
    "no_vantage": "no agent was alive",
    "inconclusive": "its answers disagreed, or its agents were lost",
    "cancelled": "the round was cancelled before its turn",
    "no_result": "the round ended before its turn",
}
_CHANGES = {
    "first": "the earliest path",
    "same": "the same hops, but for balancers",
    "rerouted": "rerouted",
    "unconfirmed": "different, but no measurement confirms a change",
    "unknown": "a part of the path is unknown",
    "absent": "the map lacks this vantage or prefix",
}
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


def table(rows: Iterable[Sequence[object]], indent: str = "  ") -> Iterator[str]:
    """Aligned columns, without those that are empty throughout."""
    cells = [["" if cell is None else str(cell) for cell in row] for row in rows]
    widths = [max(map(len, column)) for column in zip(*cells, strict=True)]
    for row in cells:
        padded = (cell.ljust(width) for cell, width in zip(row, widths, strict=True) if width)
        yield (indent + "  ".join(padded)).rstrip()


def _as(number: int | None) -> str | None:
    return f"AS{number}" if number else None


def milliseconds(rtt_ms: float | None) -> str | None:
    return None if rtt_ms is None else f"{rtt_ms:6.1f} ms"


def unreachable(code: int) -> str:
    return _UNREACHABLE.get(code, f"unreachable, code {code}")


def _count(number: int, one: str, many: str = "") -> str:
    return f"{number:,} {one if number == 1 else many or one + 's'}"


def _evidence(hop: answers.Hop | answers.DetailedHop) -> str:
    return "silent (inferred)" if hop.evidence == "silent" and not hop.met else hop.evidence


def route(answer: answers.Route) -> Iterator[str]:
    yield f"{answer.vantage} to {answer.prefix}"
    yield from table(
        (f"{hop.hop:2}", _evidence(hop), " ".join(hop.addresses) or _NO_ADDRESS[hop.evidence])
        for hop in answer.hops
    )


def _ending(answer: answers.DetailedRoute) -> str:
    ending = _ENDINGS[answer.ending]
    if answer.code is not None:
        ending += f" (code {answer.code}, {_UNREACHABLE.get(answer.code, 'of no known meaning')})"
    if answer.borrowed:
        ending += ", as seen from another vantage"
    return ending


def detailed_route(answer: answers.DetailedRoute, explain: bool) -> Iterator[str]:
    origin = f" ({_as(answer.asn)})" if answer.asn else ""
    yield f"{answer.vantage} to {answer.prefix}{origin}: {answer.status}, {_ending(answer)}"
    if explain and answer.like:
        yield f"routed like {answer.like}"
    blocks = [list(_hop_rows(hop)) for hop in answer.hops]
    lines = table(row for block in blocks for row in block)
    for hop, block in zip(answer.hops, blocks, strict=True):
        yield from (next(lines) for _ in block)
        if explain:
            yield from (f"        {reason}" for reason in _reasons(hop))


def _hop_rows(hop: answers.DetailedHop) -> Iterator[Sequence[object]]:
    if not hop.interfaces:
        yield f"{hop.hop:2}", _NO_ADDRESS[hop.evidence], None, None, None, _evidence(hop)
        return
    first, *others = hop.interfaces
    rtt = milliseconds(hop.rtt_ms)
    yield f"{hop.hop:2}", first.address, first.name, _as(first.asn), rtt, hop.evidence
    for branch in others:
        yield "or", branch.address, branch.name, _as(branch.asn), None, None


def _reasons(hop: answers.DetailedHop) -> Iterator[str]:
    for reply in hop.because:
        yield f"answered {reply.vantage} at hop {reply.hop} toward {reply.prefix}"
    if hop.evidence == "inferred" and not hop.because:
        yield "it answered only toward unrelated prefixes"
    for miss in hop.unanswered:
        yield f"did not answer {miss.vantage} at hop {miss.hop} toward {miss.prefix}"
    if hop.evidence == "silent" and not hop.unanswered:
        yield "it was found silent only toward unrelated prefixes"
    if hop.evidence == "unknown":
        yield "no result of this round settles it"
    if hop.likely:
        yield f"likely branches: {' '.join(hop.likely)}"


def _named(interface: answers.Interface) -> str:
    notes = " ".join(filter(None, [interface.name, _as(interface.asn)]))
    return f"{interface.address} ({notes})" if notes else interface.address


def _links(links: Iterable[answers.Link]) -> Iterator[str]:
    return table(
        (_named(link.near), "> " + "* > " * link.gap + _named(link.far), link.doubt)
        for link in links
    )


def _more(count: int, shown: Sized) -> Iterator[str]:
    if count > len(shown):
        yield f"  and {count - len(shown):,} more (see --limit)"


def traffic(answer: answers.Traffic) -> Iterator[str]:
    if not answer.pairs:
        yield f"{answer.subject}: no trace met it, so the map cannot tell what crosses it"
        return
    about, at_least = ("", "") if answer.exact else ("about ", "at least ")
    for heading, users in (answer.subject, answer), ("with no other known branch", answer.sole):
        yield f"{heading}: {about}{_count(users.pairs, 'path')}, {users.share:.2%} of all"
        if users is answer and answer.reverse:
            there = answer.pairs - answer.reverse
            yield f"{there:,} in the direction given, and {answer.reverse:,} in the other"
        for what, count, shares in (
            (("vantage",), users.vantage_count, users.vantages),
            (("prefix", "prefixes"), users.prefix_count, users.prefixes),
        ):
            yield from [at_least + _count(count, *what)] if count else []
            yield from table((share.name, _count(share.pairs, "path")) for share in shares)
            yield from _more(count, shares)
    if not answer.exact:
        yield "Estimated from a sample of the paths; --exact counts them all."


def neighbourhood(answer: answers.Neighbourhood) -> Iterator[str]:
    yield f"{answer.router}: {_count(answer.replies, 'reply', 'replies')}"
    yield f"last hop of {_count(answer.last_hop_of, 'prefix', 'prefixes')}"
    yield f"{_count(len(answer.interfaces), 'interface')} seen"
    yield from table((each.address, _as(each.asn)) for each in answer.interfaces)
    for direction, links in (("in", answer.incoming), ("out", answer.outgoing)):
        yield f"{_count(len(links), 'link')} {direction}"
        yield from _links(links)


def unfinished(answer: answers.Unfinished) -> Iterator[str]:
    yield _count(sum(answer.reasons.values()), "unfinished target")
    yield from table((f"{n:,}", reason, _ENDINGS[reason]) for reason, n in answer.reasons.items())
    yield from [""] if answer.targets else []
    yield from table(
        (
            target.prefix,
            target.reason,
            target.last_hop and f"after {target.last_hop}",
            target.vantage,
        )
        for target in answer.targets
    )
    yield from _more(answer.count, answer.targets)


def unseen(routers: list[answers.UnseenRouter], inventory: int) -> Iterator[str]:
    yield f"{len(routers):,} of {inventory:,} inventory routers were not seen"
    yield from table(
        (name, first, f"and {len(others):,} more" if others else None)
        for name, (first, *others) in ((router.name, router.addresses) for router in routers)
    )


def watched(answer: answers.Watched) -> Iterator[str]:
    yield f"{_count(answer.count, 'watched path')}, {answer.in_doubt:,} not measured in full"
    yield from table(
        (
            path.vantage,
            path.prefix,
            path.ending + " (another vantage's)" * path.borrowed,
            _count(path.hops, "hop"),
            path.last_hop and _named(path.last_hop),
            milliseconds(path.rtt_ms),
            f"unmeasured: {' '.join(map(str, path.unmeasured))}" if path.unmeasured else None,
        )
        for path in answer.paths
    )
    yield from _more(answer.count, answer.paths)


def diff(answer: answers.Diff) -> Iterator[str]:
    yield f"map {answer.old} to map {answer.new}"
    yield (
        f"targets: {answer.targets_added:,} added, {answer.targets_removed:,} removed, "
        f"{answer.newly_unfinished:,} newly unfinished, {answer.newly_traced:,} newly traced"
    )
    for what, changes in (
        ("appeared", answer.appeared),
        ("gone", answer.gone),
        ("not looked at this time", answer.not_looked_at),
        ("seen for the first time, where the old map did not look", answer.first_seen),
    ):
        yield f"{_count(changes.count, 'link')} {what}"
        yield from _links(changes.links)
        yield from _more(changes.count, changes.links)
    yield f"{_count(answer.moved_count, 'prefix', 'prefixes')} with another last router"
    yield from table((m.prefix, _named(m.before), f"now {_named(m.after)}") for m in answer.moved)
    yield from _more(answer.moved_count, answer.moved)
    yield f"{answer.pairs_rerouted:,} of {answer.pairs_compared:,} paths compared were rerouted"
    yield from _reroutes(answer.reroutes, answer.reroute_count)
    yield f"{answer.pairs_unconfirmed:,} more differ, unconfirmed: no probe was answered otherwise"
    yield from _reroutes(answer.unconfirmed, answer.unconfirmed_count)


def _reroutes(changes: list[answers.Reroute], count: int) -> Iterator[str]:
    for change in changes:
        at = _named(change.at) if change.at else "the vantage"
        yield f"  {change.pairs:,} after {at}, such as {change.vantage} to {change.prefix}"
        was = "* " * change.gap_before + _named(change.before)
        yield f"      was {was}, now {'* ' * change.gap_after}{_named(change.after)}"
        if change.proof:
            yield f"      {_proof(change.proof)}"
    yield from _more(count, changes)


def _proof(proof: answers.Contradiction) -> str:
    probe = f"{proof.vantage}'s probe to hop {proof.hop} toward {proof.prefix}"
    return f"{probe} was answered by {proof.before}, and now by {proof.after}"


def path_history(answer: answers.PathHistory, every_path: bool) -> Iterator[str]:
    """Without `every_path`, a path is left out where it is the same as the one before."""
    yield f"{answer.vantage} to {answer.prefix}"
    for entry in answer.versions:
        started, finished = (
            datetime.fromtimestamp(t, UTC) for t in (entry.started, entry.finished)
        )
        when = f"{started:%Y-%m-%d %H:%M:%S} to {finished:%H:%M:%S} UTC"
        yield f"map {entry.version}, {when}: {_CHANGES[entry.change]}"
        if entry.proof:
            yield f"  {_proof(entry.proof)}"
        if entry.route:
            yield f"  {_ending(entry.route)}"
        if entry.route and (every_path or entry.change != "same"):
            yield from table(row for hop in entry.route.hops for row in _hop_rows(hop))
        if entry.measurements:
            yield f"  {_count(len(entry.measurements), 'reply', 'replies')} to this pair"
            yield from table(_replies(entry.measurements), indent="    ")


def _replies(replies: list[answers.Measurement]) -> Iterator[Sequence[object]]:
    times = defaultdict(list)
    for reply in replies:
        times[reply.hop, reply.address].append(reply.rtt_ms)
    for (hop, address), each in sorted(times.items()):
        slowest = f"to {max(each):.1f} ms, {len(each)} replies" if each[1:] else None
        yield f"{hop:2}", address, milliseconds(min(each)), slowest
