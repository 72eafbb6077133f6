"""Where one flow goes now, read beside what the map has of it."""

import dataclasses
from functools import cached_property
from typing import NamedTuple

from msgspec.structs import replace

from hopfleet.core import events
from hopfleet.core.addresses import Address, is_identity, text
from hopfleet.core.arrays import NONE
from hopfleet.core.events import Event, Kind
from hopfleet.core.findings import Ending
from hopfleet.evidence.trace import LONGEST_PATH
from hopfleet.monitor.baseline import End, FlowHop, Hops
from hopfleet.monitor.impact import Touched
from hopfleet.monitor.wires import Wires

FAR_SHORT = 4  # hops, by which no whole path is taken to be shorter than the map's


class Times(NamedTuple):
    last_normal: float  # 0 or less if only the round has seen it so
    first_seen: float


class Approach(NamedTuple):
    """The last hops of a trace toward a router's own address."""

    hops: Hops
    end: int = 0  # where it was answered or fell silent; 0 if it went on, or was refused
    is_answered: bool = False


@dataclasses.dataclass(frozen=True, eq=False)
class Course:
    wires: Wires
    flow_hop: FlowHop
    before: Hops  # what the round heard from this flow
    listed: dict[int, int]  # as from `Baseline.listed`
    hops: Hops
    end: End
    is_refused: bool
    rtt_ms: float | None  # to its target if that answers, or else to its last router
    time: float  # of its last probe
    is_silenced: bool = False  # its `unheard` last hop has no rate limit that would explain that

    @property
    def arrives(self) -> bool:
        return self.end is End.REACHED

    @property
    def loops(self) -> bool:
        return self.end is End.LOOP

    @property
    def is_silent(self) -> bool:
        """No reply says how it ends."""
        return self.end is End.DARK and not self.is_refused

    @property
    def top(self) -> int:
        return max(self.hops, default=0)

    @property
    def last(self) -> Address | None:
        return self.hops.get(self.top)

    @cached_property
    def ids(self) -> dict[int, int]:
        """By hop. NONE stands for an address that the map lacks."""
        return {hop: self.wires.baseline.id(address) for hop, address in self.hops.items()}

    @property
    def stop(self) -> int:
        """The identity of its last router. The way back in a loop may be new to the map."""
        last = [self.last, self.hops.get(self.top - self.loops)]
        return min(self.wires.baseline.identities(last), default=NONE)

    @cached_property
    def falls_short(self) -> bool:
        """Whether it no longer gets to the end. One router's silence may be its rate limit."""
        table, last = self.wires.baseline.index.prefixes, self.ids.get(self.top, NONE)
        ending, end = (int(it[self.flow_hop.prefix]) for it in (table.ending, table.last_hop))
        if self.arrives or self.is_silenced or (end != NONE and self.meets(end)):
            return self.is_silenced
        lacking = max(self.listed.values(), default=0) - self.top
        if self.loops:
            return ending != Ending.LOOP or lacking > 1
        if ending == Ending.REACHED:
            return lacking > 0
        if last not in self.listed or ending == Ending.LOOP:
            # Off its path, it may have reached the end by a shorter way and a new address.
            is_on_path = not self.hops or any(self.top in self.meets(it) for it in self.listed)
            return is_on_path and lacking >= FAR_SHORT
        following = self.listed.keys() & self.wires.after(last)
        if self.is_refused:
            return bool(following)
        return any(self.listed.keys() & self.wires.after(each) for each in following)

    @property
    def unheard(self) -> int:
        """Its prefix's last hop, if it falls silent just before that, and nothing else is amiss."""
        wires, stop = self.wires, self.ids.get(self.top, NONE)
        last = wires.baseline.index.prefixes.last_hop.item(self.flow_hop.prefix)
        if last == NONE or not self.is_silent or stop not in self.listed:
            return NONE
        identity = wires.baseline.identity
        is_next = any(identity[it] == identity[last] for it in wires.after(stop))
        return last if is_next and not (self.meets(last) or self.falls_short) else NONE

    @cached_property
    def is_lost(self) -> bool:
        """Whether it falls short, or ends worse than it did. The map has an ending only for the
        target's own address."""
        baseline, (vantage, prefix, key, _) = self.wires.baseline, self.flow_hop
        is_own = key >> 16 == baseline.own_flow(vantage, prefix).key >> 16
        if self.falls_short or self.arrives or not is_own:
            return self.falls_short
        if (usual := baseline.measured_end(vantage, prefix)) is End.REACHED:
            return True
        # One that gets further than the map has it may show its usual ending for the first time.
        if self.top - self.loops in self.strange and self.top > max(
            self.listed.values(), default=0
        ):
            return False
        return self.end not in (End.DARK, usual, baseline.end[prefix])

    def has_left(self, way: Hops) -> list[int]:
        """The hops of an earlier way at which another answers, and whose router is met no more."""
        baseline, met = self.wires.baseline, {*self.hops.values()}
        left = {h: baseline.id(it) for h, it in way.items() if h in self.hops and it not in met}
        return [hop for hop, id in left.items() if id == NONE or not baseline.wavers[id]]

    def stretches(self) -> list[tuple[range, list[int]]]:
        """Each run of strange hops, with the hops of its pair's path that it goes round."""
        found, start, run = [], 0, list[int]()
        for hop in self.named:
            if hop in self.strange:
                run.append(hop)
            else:
                found.append((range(start, (start := self.listed[self.ids[hop]]) + 1), run))
                run = []
        return [each for each in (*found, (range(start, LONGEST_PATH), run)) if each[1]]

    def has_moved_at(self, hop: int) -> bool:
        """Whether the stretch with this strange hop has replaced a router that the round heard
        from this flow, or has another length. Otherwise the map may simply lack it."""
        old = {self.wires.baseline.address(id): at for id, at in self.listed.items()}
        old |= {address: at for at, address in self.before.items()}
        known = {at: old[it] for at, it in self.named.items() if at not in self.strange}
        near = max((at for at in known if at < hop), default=0)
        far = min((at for at in known if at > hop), default=0)
        start, end, met = known.get(near, 0), known.get(far, LONGEST_PATH), self.hops.values()
        has_replaced = any(start < at < end and it not in met for at, it in self.before.items())
        return has_replaced or bool(far and far - near != end - start)

    @cached_property
    def strange(self) -> Hops:
        """Its routers that no branch of its pair's path has."""
        return {hop: it for hop, it in self.named.items() if self.ids[hop] not in self.listed}

    @cached_property
    def named(self) -> Hops:
        """Its routers that answer from an address of their own."""
        target = self.wires.baseline.flows.of_key(*self.flow_hop[:3]).target
        return {hop: it for hop, it in self.hops.items() if is_identity(it) and it != target}

    @property
    def differing(self) -> list[int]:
        """The hops at which another router answers than in the round."""
        return [
            hop for hop, address in self.hops.items() if self.before.get(hop, address) != address
        ]

    def crossings(self, wire: int) -> list[FlowHop]:
        """Where it crosses that wire."""
        wires, before = self.wires, 1 + self.wires.gap.item(wire)
        hops = [hop for hop, id in self.ids.items() if id == wires.far[wire] and hop > before]
        return [
            self.flow_hop.at(hop)
            for hop in hops
            if wires.may_start(wire, self.hops.get(hop - before))
        ]

    def at_far_end(self, wire: int) -> "Course":
        """With the hop at which that would answer now, since a change may have shifted it."""
        near, span = self.wires.near.item(wire), 1 + self.wires.gap.item(wire)
        hop = min(self.passes(near), default=self.flow_hop.hop - span) + span
        return dataclasses.replace(self, flow_hop=self.flow_hop.at(hop))

    @cached_property
    def new_links(self) -> list[tuple[Address, Address]]:
        """Its steps to an address that does not follow the router before it in the map."""
        steps = [(hop - 1, hop) for hop in self.named if hop - 1 in self.named]
        return [
            (self.hops[near], self.hops[far])
            for near, far in steps
            if self.ids[near] == NONE or self.ids[far] not in self.wires.after(self.ids[near])
        ]

    def meets(self, address: int) -> list[int]:
        """The hops at which what may be that address's router answers."""
        identity = self.wires.baseline.identity
        return [h for h, id in self.ids.items() if id != NONE and identity[id] == identity[address]]

    def passes(self, address: int) -> list[int]:
        """The hops at which that address's router surely answers."""
        router = self.wires.baseline.router
        return [h for h, id in self.ids.items() if id != NONE and router[id] == router[address]]

    def link(self, near: int, far: int) -> events.Link:
        """Between two hops."""
        return events.Link(text(self.hops[near]), text(self.hops[far]))

    def example(self) -> events.Example:
        baseline, flow_hop = self.wires.baseline, self.flow_hop
        flow, name = (
            baseline.flows.of_key(*flow_hop[:3]),
            baseline.map.vantages[flow_hop.vantage].name,
        )
        toward = baseline.prefix_text(flow_hop.prefix), text(flow.target)
        return events.Example(name, *toward, written(self.before), written(self.hops), flow.number)

    def event(
        self, kind: Kind, subject: str, state: str, times: Times, now: float, touched: Touched
    ) -> Event:
        """With this as its example."""
        facts = times._asdict() | touched._asdict()
        return Event(
            kind=kind, subject=subject, state=state, confirmed=now, example=self.example(), **facts
        )

    def sequel(self, event: Event, kind: Kind, times: Times, now: float) -> Event:
        """The event that closes another, with this as its example."""
        example, shown = self.example(), event.example
        is_same = shown and replace(shown, before=example.before, after=example.after) == example
        example = replace(example, before=shown.after if shown and is_same else ())
        event = replace(event, kind=kind, state="", example=example, witnesses=(), alternatives=())
        return replace(event, confirmed=now, may_be_idle=False, **times._asdict())


def written(hops: Hops) -> events.Hops:
    return tuple(text(hops[h]) if h in hops else None for h in range(1, max(hops, default=0) + 1))
