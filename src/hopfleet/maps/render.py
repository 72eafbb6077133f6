"""Answers as lines of text for a terminal."""

from collections.abc import Iterable, Iterator, Sequence

from hopfleet.maps import answers

_NO_ADDRESS = {"silent": "*", "unknown": "?"}


def table(rows: Iterable[Sequence[object]], indent: str = "  ") -> Iterator[str]:
    """Aligned columns, without those that are empty throughout."""
    cells = [["" if cell is None else str(cell) for cell in row] for row in rows]
    widths = [max(map(len, column)) for column in zip(*cells, strict=True)]
    for row in cells:
        padded = (cell.ljust(width) for cell, width in zip(row, widths, strict=True) if width)
        yield (indent + "  ".join(padded)).rstrip()


def _as(number: int | None) -> str | None:
    return f"AS{number}" if number else None


def route(answer: answers.Route) -> Iterator[str]:
    yield f"{answer.vantage} to {answer.prefix}"
    yield from table(
        (f"{hop.hop:2}", hop.evidence, " ".join(hop.addresses) or _NO_ADDRESS[hop.evidence])
        for hop in answer.hops
    )


def detailed_route(answer: answers.DetailedRoute, explain: bool) -> Iterator[str]:
    origin = f" ({_as(answer.asn)})" if answer.asn else ""
    yield f"{answer.vantage} to {answer.prefix}{origin}: {answer.status}, {answer.ending}"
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
        yield f"{hop.hop:2}", _NO_ADDRESS[hop.evidence], None, None, None, hop.evidence
        return
    first, *others = hop.interfaces
    rtt = None if hop.rtt_ms is None else f"{hop.rtt_ms:6.1f} ms"
    yield f"{hop.hop:2}", first.address, first.name, _as(first.asn), rtt, hop.evidence
    for branch in others:
        yield "or", branch.address, branch.name, _as(branch.asn), None, None


def _reasons(hop: answers.DetailedHop) -> Iterator[str]:
    for reply in hop.because:
        yield f"answered {reply.vantage} at hop {reply.hop} toward {reply.prefix}"
    if hop.evidence == "inferred" and not hop.because:
        yield "a stop set joined it to this path, and no reply toward a related prefix is kept"
    if hop.likely:
        yield f"likely branches: {' '.join(hop.likely)}"
