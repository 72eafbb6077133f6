"""Changes as lines of text for a terminal."""

from collections import defaultdict
from collections.abc import Iterator, Sequence
from datetime import UTC, datetime

from hopfleet.maps import answers, words
from hopfleet.maps.render import (
    counted,
    ending,
    hop_rows,
    link_lines,
    milliseconds,
    more,
    named,
    source,
    table,
    unreachable,
)

_CHANGES = {
    "first": "the earliest path",
    "same": "the same hops, but for balancers",
    "rerouted": "rerouted",
    "unconfirmed": "different, but no measurement confirms a change",
    "unknown": "a part of the path is unknown",
    "absent": "the map lacks this vantage or prefix",
}


def diff(answer: answers.Diff) -> Iterator[str]:
    """The causes come first, and what is empty is left out."""
    paths = counted(
        answer.pairs_compared + answer.pairs_unknown, "sampled path" if answer.sampled else "path"
    )
    changed = f"{answer.changed.pairs:,} of {paths} changed"
    if unsure := answer.pairs_by_change.get("unconfirmed"):  # or the rest would read as the same
        changed += f" for certain; {unsure:,} unconfirmed"
    yield f"map {answer.old} to map {answer.new}: {changed}"
    yield from (f"map {version} is a side map of {of}" for version, of in answer.sides.items())
    yield from (
        source(version, True, answer.why_partial.get(version)) for version in answer.partial
    )
    if answer.pairs_unknown:
        yield f"cannot tell all of {counted(answer.pairs_unknown, 'path')} with unknown hops"
    for cause in answer.causes:
        yield f"{words.CAUSES[cause.kind]}: it moved {_users(cause.moved)}"
        if answer.sides and cause.alternatives:
            yield "  one of these, which a side map cannot tell apart:"
            yield from (f"  {line}" for line in link_lines(cause.links + cause.alternatives))
            continue
        yield from link_lines(cause.links)
        yield from ["  or else, on just the same paths:"] * bool(cause.alternatives)
        yield from (f"  {line}" for line in link_lines(cause.alternatives))
    yield from more(answer.cause_count, answer.causes)
    if kinds := {kind: count for kind, count in answer.pairs_by_change.items() if count}:
        yield "paths by kind of change"
        yield from table((f"{count:,}", kind, words.KINDS[kind]) for kind, count in kinds.items())
    yield from _prefixes(answer)
    for what, names in ("added", answer.vantages_added), ("removed", answer.vantages_removed):
        yield from [f"{counted(len(names), 'vantage')} {what}: {', '.join(names)}"] * bool(names)
    yield (
        f"targets: {answer.targets_added:,} added, {answer.targets_removed:,} removed, "
        f"{answer.newly_unfinished:,} newly unfinished, {answer.newly_traced:,} newly traced"
    )
    if answer.pairs_rerouted:
        yield f"{counted(answer.pairs_rerouted, 'path')} rerouted"
        yield from _reroutes(answer.reroutes, answer.reroute_count, "was {}, now {}")
    if answer.pairs_unconfirmed:
        yield f"{counted(answer.pairs_unconfirmed, 'path')} different, but no probe confirms it"
        yield from _reroutes(
            answer.unconfirmed, answer.unconfirmed_count, "the old map has {}, the new {}"
        )
    for what, changes in (
        ("that only lost their traffic", answer.bypassed),
        ("appeared", answer.appeared),
        ("not looked at this time", answer.not_looked_at),
        ("seen for the first time, where the old map did not look", answer.first_seen),
    ):
        yield from [f"{counted(changes.count, 'link')} {what}"] * bool(changes.count)
        yield from link_lines(changes.links)
        yield from more(changes.count, changes.links)
    if answer.changed.pairs:
        yield f"changed: {_users(answer.changed)}"
        yield from table(map(_pair, answer.changed_pairs))
        yield from more(answer.changed.pairs, answer.changed_pairs)


def pair_changes(answer: answers.PairChanges) -> Iterator[str]:
    return table([_pair(answer)], indent="")


def _pair(answer: answers.PairChanges) -> Sequence[object]:
    return answer.vantage, answer.prefix, ", ".join(answer.changes) or "same", _times(answer)


def _times(answer: answers.PairChanges | answers.PathVersion) -> str | None:
    if "latency" not in answer.changes:
        return None
    return f"round trip {answer.rtt_ms_before:.1f} ms, now {answer.rtt_ms_after:.1f} ms"


def _users(users: answers.Users) -> str:
    prefixes = counted(users.prefix_count, "prefix", "prefixes")
    vantages = counted(users.vantage_count, "vantage")
    return f"{counted(users.pairs, 'path')}, from {vantages} to {prefixes}"


def _prefixes(answer: answers.Diff) -> Iterator[str]:
    for each in answer.endings:
        was, now = _coded(each.before, each.code_before), _coded(each.after, each.code_after)
        yield f"{counted(each.count, 'prefix', 'prefixes')} went from {was} to {now}"
        yield from table([prefix] for prefix in each.prefixes)
        yield from more(each.count, each.prefixes)
    if answer.moved_count:
        yield f"{counted(answer.moved_count, 'prefix', 'prefixes')} with another last router"
        yield from table((m.prefix, named(m.before), f"now {named(m.after)}") for m in answer.moved)
        yield from more(answer.moved_count, answer.moved)


def _coded(word: str, code: int | None) -> str:
    return word if code is None else f"{word} ({unreachable(code)})"


def _reroutes(changes: list[answers.Reroute], count: int, ways: str) -> Iterator[str]:
    for change in changes:
        at = named(change.at) if change.at else "the vantage"
        yield f"  {change.pairs:,} after {at}, such as {change.vantage} to {change.prefix}"
        was = _next(change.before, change.gap_before, change.ends == "before")
        now = _next(change.after, change.gap_after, change.ends == "after")
        yield f"      {ways.format(was, now)}"
        if change.proof:
            yield f"      {_proof(change.proof)}"
    yield from more(count, changes)


def _next(interface: answers.Interface, gap: int, is_end: bool) -> str:
    return "the end" if is_end else "* " * gap + named(interface)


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
        news = ["another ending"] * ("ending" in entry.changes) + [_CHANGES[entry.change]]
        yield f"map {entry.version}, {when}: {'; '.join(filter(None, [*news, _times(entry)]))}"
        for what, addresses in (
            ("no longer through", entry.lost),
            ("now through", entry.gained),
            ("not seen this time, and perhaps only missed:", entry.only_before),
            ("not seen last time, and perhaps only missed:", entry.only_now),
        ):
            yield from [f"  {what} {' '.join(addresses)}"] * bool(addresses)
        if entry.proof:
            yield f"  {_proof(entry.proof)}"
        if entry.route and entry.route.prefix != answer.prefix:
            yield f"  by the target {entry.route.prefix}"
        if entry.route:
            yield f"  {ending(entry.route)}"
        yield from [f"  {source(entry.version, True, entry.why_partial)}"] * entry.partial
        if entry.route and (every_path or entry.change != "same"):
            yield from table(row for hop in entry.route.hops for row in hop_rows(hop))
        if entry.measurements:
            yield f"  {counted(len(entry.measurements), 'reply', 'replies')} to this pair"
            yield from table(_replies(entry.measurements), indent="    ")


def _replies(replies: list[answers.Measurement]) -> Iterator[Sequence[object]]:
    times = defaultdict(list)
    for reply in replies:
        times[reply.hop, reply.address].append(reply.rtt_ms)
    for (hop, address), each in sorted(times.items()):
        slowest = f"to {max(each):.1f} ms, {len(each)} replies" if each[1:] else None
        yield f"{hop:2}", address, milliseconds(min(each)), slowest
