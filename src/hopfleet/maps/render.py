"""Answers as lines of text for a terminal."""

from collections.abc import Iterable, Iterator, Sequence, Sized

from hopfleet.core.loads import Load
from hopfleet.maps import answers, words

_ESTIMATED = "Estimated from a sample of the paths; --exact counts them all."
_NO_ADDRESS = {"silent": "*", "unknown": "?"}


def table(rows: Iterable[Sequence[object]], indent: str = "  ") -> Iterator[str]:
    """Aligned columns, without those that are empty throughout."""
    cells = [["" if cell is None else str(cell) for cell in row] for row in rows]
    widths = [max(map(len, column)) for column in zip(*cells, strict=True)]
    for row in cells:
        padded = (cell.ljust(width) for cell, width in zip(row, widths, strict=True) if width)
        yield (indent + "  ".join(padded)).rstrip()


def noted(name: str, *notes: str | None) -> str:
    return f"{name} ({', '.join(filter(None, notes))})" if any(notes) else name


def _as(number: int | None) -> str | None:
    return f"AS{number}" if number else None


def _whose(interface: answers.Interface) -> str | None:
    owner, origin = interface.router_asn or interface.asn, interface.asn
    return _as(owner) if origin in (owner, None) else f"AS{owner} (address of AS{origin})"


def milliseconds(rtt_ms: float | None) -> str | None:
    return None if rtt_ms is None else f"{rtt_ms:6.1f} ms"


def _one_way(delay_ms: float | None) -> str | None:
    return None if delay_ms is None else f"{delay_ms:.1f} ms one way"


def unreachable(code: int) -> str:
    return words.UNREACHABLE.get(code, f"unreachable, code {code}")


def counted(number: int, one: str, many: str = "") -> str:
    return f"{number:,} {one if number == 1 else many or one + 's'}"


def source(version: int, is_partial: bool, why: str | None, side: str | None = None) -> str:
    """An earlier release's API gives 0."""
    name = f"map {version}" if version else "a map that the fleet does not name"
    name += f", a side map with only {side}" * bool(side)
    return f"from {name}" + f", {words.PARTIAL}" * is_partial + f": {why}" * bool(why)


def _evidence(hop: answers.Hop | answers.DetailedHop) -> str:
    if hop.support:
        flows = counted(hop.support.flows, "flow")
        return f"inferred ({flows} to {words.SCOPES[hop.support.scope]})"
    if hop.evidence == "silent" and not hop.met:
        return "silent (inferred)" + ", at a distance not measured" * (not hop.placed)
    return hop.evidence


def route(answer: answers.Route) -> Iterator[str]:
    yield f"{answer.vantage} to {answer.prefix}"
    yield from table(
        (f"{hop.hop:2}", _evidence(hop), " ".join(hop.addresses) or _NO_ADDRESS[hop.evidence])
        for hop in answer.hops
    )


def ending(answer: answers.DetailedRoute) -> str:
    said = words.ENDINGS[answer.ending]
    if answer.code is not None:
        said += (
            f" (code {answer.code}, {words.UNREACHABLE.get(answer.code, 'of no known meaning')})"
        )
    if answer.borrowed:
        said += words.BORROWED
    return said


def basis(word: str | None, candidates: Sequence[str] = ()) -> Iterator[str]:
    if word:
        either = f": {' or '.join(candidates)}" if candidates else ""
        yield f"basis: {word} ({words.BASES[word]}){either}"


def detailed_route(answer: answers.DetailedRoute, explain: bool) -> Iterator[str]:
    start = noted(answer.vantage, answer.vantage_label)
    end = noted(answer.prefix, _as(answer.asn), answer.label)
    yield f"{start} to {end}: {answer.status}, {ending(answer)}"
    if explain and answer.like:
        yield f"routed like {answer.like}"
    blocks = [list(hop_rows(hop)) for hop in answer.hops]
    lines = table(row for block in blocks for row in block)
    for hop, block in zip(answer.hops, blocks, strict=True):
        yield from (next(lines) for _ in block)
        if explain:
            yield from (f"        {reason}" for reason in _reasons(hop))
    if answer.as_path:
        yield f"AS path: {' '.join(map(str, answer.as_path))}"
    if answer.slowest_hop:
        delay = _one_way(answer.hops[answer.slowest_hop - 1].delay_ms)
        yield f"slowest link: to hop {answer.slowest_hop}, {delay or 'by an unknown amount'}"
    yield from basis(answer.basis, answer.candidates)
    yield source(answer.map, answer.partial, answer.why_partial, answer.side)


def hop_rows(hop: answers.DetailedHop) -> Iterator[Sequence[object]]:
    if not hop.interfaces:
        yield f"{hop.hop:2}", _NO_ADDRESS[hop.evidence], None, None, None, _evidence(hop), None
        return
    first, *others = hop.interfaces
    rtt = milliseconds(hop.rtt_ms)
    yield f"{hop.hop:2}", first.address, first.name, _whose(first), rtt, _evidence(hop), first.label
    for branch in others:
        yield "or", branch.address, branch.name, _whose(branch), None, None, branch.label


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


def named(interface: answers.Interface) -> str:
    notes = " ".join(filter(None, [interface.name, _as(interface.router_asn or interface.asn)]))
    return noted(interface.address, notes, interface.label)


def link_lines(links: Iterable[answers.Link]) -> Iterator[str]:
    return table(map(_link_row, links))


def _link_row(link: answers.Link) -> Sequence[object]:
    far = "> " + "* > " * link.gap + named(link.far)
    return named(link.near), far, _one_way(link.delay_ms), link.doubt


def more(count: int, shown: Sized) -> Iterator[str]:
    if count > len(shown):
        yield f"  and {count - len(shown):,} more (see --limit)"


def traffic(answer: answers.Traffic, by_origin: bool = False) -> Iterator[str]:
    yield from _crossing(answer, by_origin)
    yield from doubts(answer)


def doubts(answer: answers.Traffic) -> Iterator[str]:
    found, about = answer.doubts, "about " * (not answer.exact)
    for name in found.unmet if answer.pairs else [answer.subject]:
        yield f"{name}: no trace met it, so the map cannot tell what crosses it"
    for name in found.untied:
        yield f"{name}: {words.UNTIED}"
    if found.aliases:
        yield f"unconfirmed aliases, which count as no way round: {' '.join(found.aliases)}"
    if found.sole_undecided:
        paths = counted(found.sole_undecided, "stranded path")
        yield f"cannot tell of {about}{paths} {words.UNDECIDED}"
    if found.pairs_by_alias:
        paths, sole = counted(found.pairs_by_alias, "more path"), f"{found.sole_by_alias:,}"
        yield f"cannot tell of {about}{paths} across such aliases, {sole} with no other way"
    if found.pairs_unknown:
        yield f"cannot tell of {about}{counted(found.pairs_unknown, 'more path')} with unknown hops"
    if found.pairs_unseen:
        yield f"cannot tell of {about}{counted(found.pairs_unseen, 'more path')} {words.UNSEEN}"
    yield source(answer.map, answer.partial, answer.why_partial, answer.side)


def _crossing(answer: answers.Traffic, by_origin: bool) -> Iterator[str]:
    if not answer.pairs:
        return
    about, at_least = ("", "") if answer.exact else ("about ", "at least ")
    parts = {
        "of which no other was looked for": answer.way_round.not_looked_for,
        "with a way round that their own flows took": answer.way_round.seen,
        "with another branch that is only inferred": answer.way_round.inferred,
    }
    for heading, users in (answer.subject, answer), ("with no other known branch", answer.sole):
        yield f"{heading}: {about}{counted(users.pairs, 'path')}, {users.share:.2%} of all"
        if users is answer and answer.reverse:
            there = answer.pairs - answer.reverse
            yield f"{there:,} in the direction given, and {answer.reverse:,} in the other"
        for what, count, shares in (
            (("vantage",), users.vantage_count, users.vantages),
            (("origin",), users.origin_count, users.origins)
            if by_origin
            else (("prefix", "prefixes"), users.prefix_count, users.prefixes),
        ):
            yield from [at_least + counted(count, *what)] if count else []
            yield from table(map(_share_row, shares))
            yield from more(count, shares)
    for heading, users in parts.items():
        yield f"{heading}: {about}{counted(users.pairs, 'path')}"
    yield from [_ESTIMATED] * (not answer.exact)


def _share_row(share: answers.Share | answers.OriginShare) -> Sequence[object]:
    if isinstance(share, answers.Share):
        return share.name, counted(share.pairs, "path"), share.label
    prefixes = counted(share.prefixes, "prefix", "prefixes")
    return _as(share.asn) or "unknown", counted(share.pairs, "path"), prefixes, share.label


def drain(answer: answers.Drain, by_origin: bool = False) -> Iterator[str]:
    yield from _crossing(answer, by_origin)
    if answer.sole.pairs and not by_origin:
        yield "pairs with no other known way"
        yield from table((pair.vantage, pair.prefix) for pair in answer.stranded)
        yield from more(answer.sole.pairs, answer.stranded)
    yield from doubts(answer)


def autonomous_system(answer: answers.AutonomousSystem) -> Iterator[str]:
    def paths(count: int) -> str:
        return "about " * (not answer.exact) + counted(count, "path")

    targets = counted(answer.prefixes, "target")
    yield f"AS{answer.asn}: {counted(answer.routers, 'router')}, origin of {targets}"
    yield f"{paths(answer.pairs)}, {answer.share:.2%} of all"
    yield counted(answer.neighbour_count, "neighbour")
    for neighbour in answer.neighbours:
        yield f"{_as(neighbour.asn) or 'of no known AS'}: {paths(neighbour.pairs)}"
        for word, border in ("exit", neighbour.exits), ("entrance", neighbour.entrances):
            if border.link_count:
                yield f"  {counted(border.link_count, word)}: {paths(border.pairs)}"
                rows = [(f"{each.pairs:,}", *_link_row(each.link)) for each in border.links]
                yield from table(rows, indent="    ")
                yield from (f"  {line}" for line in more(border.link_count, rows))
    yield from more(answer.neighbour_count, answer.neighbours)
    yield from [_ESTIMATED] * (not answer.exact)
    if answer.pairs_unknown:
        yield f"cannot tell all of {paths(answer.pairs_unknown)} with unknown hops"
    yield source(answer.map, answer.partial, answer.why_partial, answer.side)


def vantages(answer: answers.VantageWorths) -> Iterator[str]:
    def row(it: answers.VantageWorth) -> Sequence[object]:
        example = "".join(" ".join(map(str, _link_row(each)[:2])) for each in it.examples[:1])
        return noted(it.name, it.label, it.missing), f"{it.only:,}", f"{it.links:,}", example

    yield from table([("vantage", "only its", "links", "such as"), *map(row, answer.vantages)])
    yield f"of {counted(answer.links, 'link')} on all paths"
    yield source(answer.map, answer.partial, answer.why_partial, answer.side)


def neighbourhood(answer: answers.Neighbourhood) -> Iterator[str]:
    yield f"{answer.router}: {counted(answer.replies, 'reply', 'replies')}"
    yield f"last hop of {counted(answer.last_hop_of, 'prefix', 'prefixes')}"
    yield f"{counted(len(answer.interfaces), 'interface')} seen"
    yield from table((each.address, _whose(each), each.label) for each in answer.interfaces)
    for direction, links in (("in", answer.incoming), ("out", answer.outgoing)):
        yield f"{counted(len(links), 'link')} {direction}"
        yield from link_lines(links)
    yield source(answer.map, answer.partial, answer.why_partial, answer.side)


def unfinished(answer: answers.Unfinished) -> Iterator[str]:
    yield counted(sum(answer.reasons.values()), "unfinished target")
    yield from table(
        (f"{n:,}", reason, words.ENDINGS[reason]) for reason, n in answer.reasons.items()
    )
    yield from [""] if answer.targets else []
    yield from table(
        (
            target.prefix,
            target.reason,
            target.last_hop and f"after {target.last_hop}",
            target.vantage,
            " or ".join(target.candidates),
        )
        for target in answer.targets
    )
    yield from more(answer.count, answer.targets)
    yield source(answer.map, answer.partial, answer.why_partial, answer.side)


def loads(answer: answers.Loads) -> Iterator[str]:
    yield (
        f"{answer.answered:,} of {answer.asked:,} errors that routers were asked for came back; "
        f"routers that drop: {answer.dropping:,}, that were overrun: {answer.overrun:,}"
    )
    yield from load_lines(answer.routers)
    yield from more(answer.count, answer.routers)
    yield source(answer.map, answer.partial, answer.why_partial, answer.side)


def load_lines(routers: Sequence[Load]) -> Iterator[str]:
    def row(load: Load) -> Sequence[object]:
        peak = "?" if load.peak_per_s is None else load.peak_per_s
        marks = ["drops replies"] * load.dropping + ["was overrun"] * load.overrun
        rate = f" of {load.rate:g}" if load.rate else ""
        return (
            load.router,
            f"{load.asked:,}",
            f"{load.answered:,}",
            f"{peak}{rate}",
            ", ".join(marks),
        )

    return table([("router", "asked", "answered", "peak a second", ""), *map(row, routers)])


def unseen(routers: list[answers.UnseenRouter], inventory: int) -> Iterator[str]:
    yield f"{len(routers):,} of {inventory:,} inventory routers were not seen"
    yield from table(
        (name, first, f"and {len(others):,} more" if others else None)
        for name, (first, *others) in ((router.name, router.addresses) for router in routers)
    )


def watched(answer: answers.Watched) -> Iterator[str]:
    yield f"{counted(answer.count, 'watched path')}, {answer.in_doubt:,} not measured in full"
    yield from table(
        (
            path.vantage,
            path.prefix,
            path.ending + " (another vantage's)" * path.borrowed,
            counted(path.hops, "hop"),
            path.last_hop and named(path.last_hop),
            milliseconds(path.rtt_ms),
            path.basis,
            f"unmeasured: {' '.join(map(str, path.unmeasured))}" if path.unmeasured else None,
        )
        for path in answer.paths
    )
    yield from more(answer.count, answer.paths)
    yield source(answer.map, answer.partial, answer.why_partial, answer.side)
