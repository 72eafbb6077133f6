"""Whether every target is accounted for, and its last hop measured rightly."""

from collections import defaultdict

import numpy as np

from hopfleet.core.probes import Method
from hopfleet.lab.audit.endings import Endings
from hopfleet.lab.audit.history import History
from hopfleet.lab.audit.published import Published
from hopfleet.lab.audit.score import Examples, Ratio, Targets
from hopfleet.lab.emulator.tables import Fate
from hopfleet.lab.emulator.truth import Flows, dark_ends

_LAST_REPLIES = """
    SELECT DISTINCT target, responder FROM hops
    WHERE responder IN (SELECT last_hop FROM destinations)
"""
_ENDS = """
    SELECT prefix, vantage, last_hop, hop, ending FROM destinations
    WHERE status = 'traced' AND last_hop IS NOT NULL
"""


def audit_targets(map_: Published, history: History, method: Method, examples: Examples) -> Targets:
    network = map_.network
    count = len(network.prefixes)
    rows, explained = [0] * count, [False] * count
    claims: dict[int, tuple[str, str]] = {}
    false = 0
    query = "SELECT prefix, status, reason, last_hop, vantage FROM destinations"
    for name, status, reason, last_hop, vantage in map_.rows(query):
        if (prefix := map_.exact_prefix(name)) < 0:
            continue
        rows[prefix] += 1
        explained[prefix] = status == "traced" or (status == "unfinished" and bool(reason))
        if status == "traced" and last_hop and vantage in map_.vantages:
            claims[prefix] = last_hop, vantage
        else:
            false += status == "traced"
            examples.add("wrong last hops", f"{name}: {status}, {reason}")
    accounted = (np.array(rows) == 1) & explained
    for prefix in np.flatnonzero(~accounted)[:1].tolist():
        examples.add(
            "targets unaccounted for", f"{network.prefix_text(prefix)}: {rows[prefix]} rows"
        )

    measured = [False] * count
    for target, responder in map_.rows(_LAST_REPLIES):
        if (prefix := map_.prefix(target)) in claims and claims[prefix][0] == responder:
            measured[prefix] = True

    right = set()
    true_last = network.prefixes["router"]
    for prefix, (last_hop, vantage) in claims.items():
        if not measured[prefix]:
            why = "it answered no probe toward this prefix"
        elif map_.router(last_hop) == true_last[prefix] or any(
            _ends_at(map_, state, map_.vantages[vantage], prefix, last_hop)
            for state in history.states(map_.vantages[vantage], prefix)
        ):
            right.add(prefix)
            continue
        else:
            router, fate = network.prefixes[["router", "fate"]][prefix].item()
            why = f"the path ends at {'silent ' * int(network.mute[router])}router {router}"
            why += f" ({Fate(fate).name.lower()})"
        false += 1
        claim = f"{last_hop} (router {map_.router(last_hop)}) from {vantage}"
        examples.add("wrong last hops", f"{network.prefix_text(prefix)}: {claim}, but {why}")
    wrong_ends = _wrong_ends(map_, history, method, examples)
    shares = Ratio.of(accounted.sum(), count), Ratio.of(len(right), count)
    return Targets(*shares, false, wrong_ends, _by_basis(map_, right))


def _by_basis(map_: Published, right: set[int]) -> dict[str, Ratio]:
    if "basis" not in [name for name, *_ in map_.rows("DESCRIBE destinations")]:
        return {}  # an earlier release's map
    graded: defaultdict[str, list[bool]] = defaultdict(list)
    for name, basis in map_.rows("SELECT prefix, basis FROM destinations WHERE status = 'traced'"):
        graded[basis or "no basis"].append(map_.exact_prefix(name) in right)
    return {basis: Ratio.of(sum(each), len(each)) for basis, each in sorted(graded.items())}


def _wrong_ends(map_: Published, history: History, method: Method, examples: Examples) -> int:
    """The traced targets whose `ending`, or whose last hop's distance, was never so."""
    kinds = map_.network.prefixes[["route", "router"]].tolist()  # prefixes that are routed alike
    distances: dict[tuple[object, ...], set[int]] = {}
    truths = {state: Endings(state, method) for state in {history.first, history.later}}
    first, wrong = truths[history.first], 0
    for name, vantage_name, last_hop, hop, ending in map_.rows(_ENDS):
        prefix, vantage = map_.exact_prefix(name), map_.vantages.get(vantage_name)
        if prefix < 0 or vantage is None:
            continue
        routers = map_.senders(last_hop)
        if (key := (vantage, kinds[prefix], last_hop)) not in distances:
            distances[key] = first.distances(vantage, prefix, routers)
        if hop not in distances[key]:
            for state in history.states(vantage, prefix):
                distances[key] |= truths[state].distances(vantage, prefix, routers)
        states = history.states(vantage, prefix)
        if hop not in distances[key] or not any(
            truths[state].may_end(vantage, prefix, ending) for state in states
        ):
            endings = {truths[s].ending(vantage, prefix) for s in history.states(vantage, prefix)}
            wrong += 1
            truth = f"{' or '.join(sorted(endings))} at {sorted(distances[key])}"
            claim = f"{ending} at hop {hop} from {vantage_name}"
            examples.add("wrong hops or endings", f"{name}: {claim}, truly {truth}")
    return wrong


def _ends_at(map_: Published, state: Flows, vantage: int, prefix: int, address: str) -> bool:
    """Whether some flow's last answer comes from this address's router.

    A router that merely ends one vantage's view is no last hop.
    """
    layers = state.layers(vantage, prefix)
    steps = [step for layer in layers for step in layer]
    network = map_.network
    if network.forwarder.lacks(vantage, prefix) or any(network.blinding[s.router] for s in steps):
        return False
    dark, routers = dark_ends(layers), map_.senders(address)
    return any(s.router in routers and s.interface is not None and s.onward in dark for s in steps)
