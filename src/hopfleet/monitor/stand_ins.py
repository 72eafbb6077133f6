"""Flows that are asked in place of a subject's own, when those are blocked, away or replaced.

Any flow that crosses a link shows that it works. But that a flow misses a link, or gets to an
origin, is evidence only if it is on record as having crossed that link, or lost that prefix.
"""

from collections.abc import Iterable

import numpy as np
from msgspec.structs import replace

from hopfleet.core.addresses import parse
from hopfleet.core.arrays import NONE
from hopfleet.core.events import OF_LINKS, Event, Witness
from hopfleet.monitor.asking import Asker
from hopfleet.monitor.baseline import Baseline, End, FlowHop
from hopfleet.monitor.wires import Wires


def across(wires: Wires, asker: Asker, wire: int, flow_hops: Iterable[FlowHop]) -> list[FlowHop]:
    """For each, itself or else a flow toward a like prefix, if the map has its pair cross it."""

    def lists_it(flow_hop: FlowHop) -> bool:
        return wire in wires.on(wires.baseline.listed(flow_hop))

    chosen = (next(filter(lists_it, asker.fellows(each)), None) for each in flow_hops)
    return asker.present(filter(None, chosen))


def must_cross(wires: Wires, wire: int, flow_hop: FlowHop) -> bool:
    """Whether its pair's path has no way but that wire. All ways into a loopback end in one
    address, so the hop before must be the wire's near router, on every branch."""
    baseline, far = wires.baseline, wires.far.item(wire)
    listed = baseline.listed(flow_hop)
    if baseline.address(far) not in baseline.sure(listed).values():
        return False
    before = listed[far] - 1 - wires.gap.item(wire)
    nears = {baseline.router.item(id) for id, hop in listed.items() if hop == before}
    return not wires.is_shared[wire] or nears == {wires.upstream.item(wire)}


def is_everyones(baseline: Baseline, event: Event | None) -> bool:
    """Whether all vantages have lost it, then and now. Only then may one stand in for another."""
    return bool(event and event.vantages >= max(event.of_vantages, len(baseline.sender)))


def of_outage(baseline: Baseline, event: Event) -> dict[FlowHop, Witness]:
    """Its witnesses' flows today, at their prefixes' last hops. A new host need not answer, and
    the operator may have replaced all their vantages."""
    flows, found = {_of_lost(baseline, event, each): each for each in event.witnesses}, {}
    is_orphaned = all(it.vantage == NONE or baseline.sender[it.vantage] == NONE for it in flows)
    is_anyones = is_orphaned and is_everyones(baseline, event)
    for flow, each in flows.items():
        vantage = int(baseline.sender.argmax()) if is_anyones else flow.vantage
        own = baseline.own_flow(vantage, flow.prefix) if flow.prefix != NONE else flow
        if baseline.is_allowed(own):
            if baseline.flows.of_key(*own[:3]).target == parse(each.target):
                own = own._replace(key=flow.key)
            elif each.ending == "reached" and baseline.end[flow.prefix] != End.REACHED:
                each = replace(each, ending="dark")
            found[own] = each
    return found


def of_reroute(baseline: Baseline, witness: Witness) -> FlowHop:
    """Its own, or else one to a target near it, which the map has surely take its new way."""
    own, near = baseline.flow_of(witness), baseline.flow_near(witness)
    if own.prefix != NONE or not (witness.now and baseline.is_allowed(near)):
        return own
    return (
        near if baseline.sure(baseline.listed(near)).get(witness.hop) == parse(witness.now) else own
    )


def has_left_the_job(baseline: Baseline, event: Event) -> bool:
    """Whether all of an outage's prefixes or vantages have, and not just its witnesses'."""
    names, witnesses = {each.name for each in baseline.job.vantages}, event.witnesses
    has_others = event.vantages > len({each.vantage for each in witnesses})
    has_others |= is_everyones(baseline, event)
    kept = [each for each in witnesses if each.vantage in names or has_others]
    if event.kind in OF_LINKS:
        return bool(witnesses) and not (kept and _may_be_behind(baseline, event))
    is_sample = event.prefixes > len({each.target for each in witnesses})
    if kept and is_sample and (baseline.target[baseline.origin == event.asn] != NONE).any():
        return False
    prefixes = (_of_lost(baseline, event, each).prefix for each in kept)
    return all(each == NONE or baseline.target[each] == NONE for each in prefixes)


def flow_of(baseline: Baseline, event: Event, witness: Witness) -> FlowHop:
    """Its own, or else the same toward the host that the operator has since named in its prefix."""
    flow, shown = baseline.flow_of(witness), event.example
    # An earlier release has named only its example's prefix.
    prefix = witness.prefix or (shown and shown.target == witness.target and shown.prefix)
    if flow.prefix == NONE and prefix:
        return flow._replace(prefix=baseline.prefix_id(prefix))
    return flow


def _may_be_behind(baseline: Baseline, link: Event) -> bool:
    """Whether the map may have a target that the link would serve."""
    shown = {each.prefix or f"{each.target}/128" for each in link.witnesses}
    if any(len(baseline.map.targets_in(each)) for each in shown):
        return True
    is_sample = link.prefixes > len(shown)
    return is_sample and (not link.asns or bool(np.isin(baseline.origin, link.asns).any()))


def _of_lost(baseline: Baseline, event: Event, witness: Witness) -> FlowHop:
    """A covering prefix will do if the map has it stop at the outage's place."""
    own, near = flow_of(baseline, event, witness), baseline.flow_near(witness)
    if own.prefix != NONE or near.prefix == NONE or baseline.end[near.prefix] == End.REACHED:
        return own
    last = baseline.index.prefixes.last_hop.item(near.prefix)
    stops = baseline.routers([parse(event.near or "::")])
    return near if last != NONE and baseline.router[last] in stops else own
