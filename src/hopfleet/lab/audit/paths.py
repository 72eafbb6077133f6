"""Path accuracy, on random (vantage, prefix) pairs."""

from collections import Counter
from collections.abc import Iterable, Sequence
from typing import NamedTuple

from hopfleet.core.addresses import Address, parse, text
from hopfleet.lab.audit.score import Examples, Paths, Ratio
from hopfleet.lab.emulator.truth import Flows, Step, dark_ends
from hopfleet.maps.answers import Hop, Route


class Verdict(NamedTuple):
    mistake: str  # empty when the path is right
    detail: str
    false_silent: int
    misplaced_silent: int
    branches_listed: int
    branches: int


def audit_paths(
    states: Sequence[Flows],
    pairs: Sequence[tuple[int, int]],
    routes: Iterable[Route],
    examples: Examples,
) -> Paths:
    """A path is right if it was so in any of the round's `states`."""
    network = states[0].network
    verdicts, engineered = [], []
    for (vantage, prefix), route in zip(pairs, routes, strict=True):
        verdict = min(judge(state, vantage, prefix, route.hops) for state in states)
        verdicts.append(verdict)
        if network.routes["engineered"][network.prefixes["route"][prefix]]:
            engineered.append(verdict)
        example = f"{route.vantage} to {route.prefix}: {verdict.mistake}: {verdict.detail}"
        if verdict.mistake:
            examples.add("wrong paths", example)
        if verdict.false_silent:
            examples.add("false silent hops in paths", example)
    for mistake, count in Counter(v.mistake for v in verdicts if v.mistake).most_common():
        examples.add("wrong paths by cause", f"{count:,}: {mistake}")
    return Paths(
        accuracy=Ratio.of(sum(not v.mistake for v in verdicts), len(verdicts)),
        engineered=Ratio.of(sum(not v.mistake for v in engineered), len(engineered)),
        branch_recall=Ratio.of(
            sum(v.branches_listed for v in verdicts), sum(v.branches for v in verdicts)
        ),
        false_silent=sum(v.false_silent for v in verdicts),
        misplaced_silent=sum(v.misplaced_silent for v in verdicts),
    )


def judge(state: Flows, vantage: int, prefix: int, hops: Sequence[Hop]) -> Verdict:
    layers = state.layers(vantage, prefix)
    shown = [[_address(state, step) for step in layer] for layer in layers]
    true = [set(addresses) for addresses in shown]
    listed = [{parse(address) for address in hop.addresses} for hop in hops]
    mistake, detail = _first_mistake(layers, shown, hops, listed)

    # A silent hop in a wrongly inferred path is that path's mistake. It counts as false when the
    # hops on both sides show that the path is at the right place.
    placed = [n < len(true) and bool(addresses & true[n]) for n, addresses in enumerate(listed)]
    untrue = [
        n
        for n, hop in enumerate(hops)
        if hop.evidence == "silent" and (n >= len(true) or None not in true[n])
    ]
    false_silent = sum((n == 0 or placed[n - 1]) and any(placed[n + 1 : n + 2]) for n in untrue)
    found = sum(len(ours & theirs) for ours, theirs in zip(listed, true, strict=False))
    branches = sum(len(addresses - {None}) for addresses in true)
    return Verdict(mistake, detail, false_silent, len(untrue) - false_silent, found, branches)


def _address(state: Flows, step: Step) -> Address | None:
    return None if step.interface is None else state.network.address(step.interface)


def _first_mistake(
    layers: list[list[Step]],
    shown: list[list[Address | None]],
    hops: Sequence[Hop],
    listed: list[set[Address]],
) -> tuple[str, str]:
    live = {layers[0][0].edge}  # where the flows that fit the list so far go next
    for n, hop in enumerate(hops):
        if n >= len(layers):
            return "too long", f"the longest flow has {len(layers)} hops, not {len(hops)}"
        true = sorted({text(address) if address else "*" for address in shown[n]})
        detail = f"hop {n + 1} of {len(hops)} is {' '.join(hop.addresses) or hop.evidence}"
        detail += f", truly {' '.join(true)}"
        fits = {None} if hop.evidence == "silent" else listed[n]
        if hop.evidence == "unknown" or hop.hop != n + 1:
            return "unknown hop", detail
        if not fits <= set(shown[n]):
            return ("silent hop" if None in fits else "address") + " not at that hop", detail
        steps = zip(layers[n], shown[n], strict=True)
        live = {step.onward for step, address in steps if step.edge in live and address in fits}
        if not live:
            return "no one flow runs through", detail
    if hops and hops[-1].evidence == "silent":
        return "too long", "it ends with a silent hop"
    if not live & dark_ends(layers):
        return "too short", f"routers answer after hop {len(hops)}"
    return "", ""
