"""The careful part: whether an unusual answer shows another route, or only another branch.

Equally many flows go toward the prefix and toward the leader, at the same time. If they are routed
alike, each repeat of an answer is as likely to fall to one as to the other. So a balancer, an
outage or a router that has run out of replies makes no difference between them.
"""

import math
from collections import Counter
from collections.abc import Collection, Iterable, KeysView
from contextlib import suppress
from dataclasses import dataclass, replace

from hopfleet.core.tasks import Group, Task
from hopfleet.planner import constants
from hopfleet.planner.allowance import PREFIX_PROBES, can_give
from hopfleet.planner.model.graph import Interface
from hopfleet.planner.model.tree import Tree
from hopfleet.planner.paths.membership.places import STEP, Answer, Panel, Place
from hopfleet.planner.paths.tracing.leads import note_reply
from hopfleet.planner.paths.tracing.long_ways import trace_back
from hopfleet.planner.paths.tracing.tracer import Stage, Tracer
from hopfleet.planner.paths.tracing.walk import Walk
from hopfleet.planner.probing import Flow, Unsent

FIRST_FLOWS = 1, 2, 4  # in turn, which explain most unusual answers
WIDE = 2  # new answers among those, which show a balancer that is not yet known
PAIRED_FLOWS = 6, 10, 24  # in turn, for every two branches; they show one with a third of the flows
REPEATS = 9  # that all fall to one side by a chance of 1 in 512
LEAST_CREDIT = 4_000  # probes, which tell a few dozen classes apart
MISSED = 0.001  # the chance that a test puts a prefix on the wrong side


def flows_to_meet(repeats: int, flows: int) -> int:
    """Flows of which one nearly surely gets an answer that was repeated so often. A balancer's
    branch gets half of them at most, and more by luck."""
    share = repeats / flows if repeats == flows - 1 else min(repeats / flows, 0.5)
    return math.ceil(math.log(MISSED, 1 - share))


@dataclass(eq=False, slots=True)
class Test:
    """A prefix differs if it gets a `foreign` answer, or lacks a usual one after so many flows."""

    place: Place
    foreign: KeysView[Answer]  # in order, since the first is sought
    flows: int


class Contrast:
    def __init__(self, tracer: Tracer, tree: Tree, panel: Panel, prefixes: int) -> None:
        self.mending: Group | None = None  # walks that add what the leader meets to its tree
        self._tracer, self._tree, self._panel = tracer, tree, panel
        self._credit = LEAST_CREDIT + PREFIX_PROBES * prefixes
        self._sought: dict[tuple[Place, Answer], Task[bool]] = {}

    def hear(self, place: Place, flow: Flow) -> Answer:
        tracer, tree = self._tracer, self._tree
        if not (reply := tracer.hear(flow, result := flow.results[place.hop])):
            # Flows that get past their end would use up a tight router's refusals.
            place.is_vain |= bool(result.responder and tracer.prober.learned_rate(result.responder))
            return None
        is_leader = flow.prefix == tree.prefix
        if is_leader and self.mending and not place.is_mended:
            place.is_mended = reply.node not in [each.node for each in place.likely]
            if place.is_mended:
                self.mending.start(self._mend(flow))
        if self._panel.is_past(reply):
            return tracer.graph.end
        note_reply(tracer, tree, flow, place.hop, reply)
        if reply not in place.usual:
            if (turn := place.hop - (place.nearest or {}).get(reply.node, place.hop)) > 1:
                # A longer branch, or a passing loop. One more turn lets the rechecks see which.
                footprint = [(reply.address, constants.UNLIKELY)]
                tracer.prober.probe(flow, place.hop + turn, footprint, (STEP, "turn"))
            if is_leader:
                self._panel.admit(place, reply)
                if not place.is_mended and tree.onward(reply.node) is not None:
                    own = replace(flow, results={place.hop: result})
                    tracer.pairings.start(trace_back(tracer, tree, own, place.hop, reply))
        return reply

    async def ask(self, prefix: int, place: Place, flows: int) -> list[Answer]:
        """Raises Unsent, also if it is not worth the probes."""
        tracer, tree = self._tracer, self._tree
        rank, answers = tracer.rank(tree.destination, Stage.SPAN), []

        async def ask() -> None:
            with suppress(Unsent):
                flow = tracer.flows.draw(place.vantage, prefix, rank)
                await tracer.test(tree, flow, place.hop, place.footprint, STEP, (tree.prefix,))
                answers.append(self.hear(place, flow))

        has_room = not place.is_vain and can_give(tracer.prober, place.likely[0].address)
        if has_room and flows <= self._credit:
            self._credit -= flows
            await tracer.tasks.gather(ask() for _ in range(flows))
        if len(answers) < flows:
            raise Unsent
        return answers

    async def explains(self, prefix: int, place: Place, met: list[Answer]) -> bool:
        """Whether a few more flows show a prefix to be usual after all."""
        for flows in FIRST_FLOWS:
            if not place.lacking(met) or (not place.branches and self.unusual(place, met)):
                break
            met += await self.ask(prefix, place, flows * max(len(place.branches), 1))
        is_wide = await self.seek(place, met)
        return is_wide or not place.lacking(met)

    async def test_for(self, prefix: int, place: Place, *, loops: bool) -> Test | None:
        """One that tells the prefix from the leader, if they differ here. A prefix that `loops`
        answers from its later turns too."""
        tasks, own, theirs = self._tracer.tasks, Counter[Answer](), Counter[Answer]()
        width = max(len(place.branches), 2)
        for turn, flows in enumerate(PAIRED_FLOWS):
            sides = (
                self._sample(k, place, flows * width // 2) for k in (self._tree.prefix, prefix)
            )
            if not all(samples := await tasks.gather(sides)):
                return None
            own.update(samples[0])
            theirs.update(samples[1])
            if turn:  # the tree may have a branch that the leader lacks too
                place.branches = [each for each in place.branches if not each.isdisjoint(own)]
            lacked = max(place.lacking(theirs), key=lambda k: _repeats(own, k), default=set())
            foreign = self.unusual(place, theirs)
            lacks, extras = _repeats(own, lacked), _repeats(theirs, foreign) * (not loops)
            likely = [*dict.fromkeys([place.likely[0], *filter(None, foreign), *place.likely])]
            at = replace(place, likely=likely[: constants.FOOTPRINT])
            is_clear = lacks and own.keys().isdisjoint(theirs) and place.usual.issuperset(own)
            if is_clear and lacks + _repeats(theirs, theirs) >= REPEATS:
                at.usual, at.branches = place.usual - {*theirs}, ()
            elif lacks >= max(REPEATS, extras):
                at.branches, foreign = [{*lacked}], []
            elif extras >= REPEATS:
                at.branches, lacks = [set()], extras
            elif (
                extras or lacks or (foreign and not (turn or loops)) or (lacked and place.branches)
            ):
                continue
            else:
                place.is_vain |= place.usual.isdisjoint(own)
                return None
            self._part(own, theirs)
            return Test(at, dict.fromkeys(foreign).keys(), flows_to_meet(lacks, own.total()))
        place.is_vain = True
        return None

    async def fails(self, prefix: int, test: Test, met: list[Answer]) -> bool:
        place = test.place
        with suppress(Unsent):
            while test.foreign.isdisjoint(met):
                if not place.lacking(met):
                    return False
                if len(met) >= test.flows:
                    await self.seek(place, met)
                    return any(place.lacking(met))
                met += await self.ask(prefix, place, min(2 * len(met) + 1, test.flows - len(met)))
            return True
        return False

    async def _sample(self, prefix: int, place: Place, flows: int) -> list[Answer]:
        with suppress(Unsent):
            return await self.ask(prefix, place, flows)
        return []

    def unusual(self, place: Place, met: Iterable[Answer]) -> list[Answer]:
        return [k for k in met if k and k not in place.usual and k is not self._tracer.graph.end]

    async def seek(self, place: Place, met: Collection[Answer]) -> bool:
        """Look for a new answer toward the leader, once for all prefixes that got it. True if the
        leader gets so many other new ones that this says nothing yet."""

        async def seek(answer: Answer) -> bool:
            if answer in self._tree.answered:
                self._panel.update(place)
            known = len(place.usual)
            for flows in FIRST_FLOWS:
                if answer not in place.usual and len(place.usual) < known + WIDE:
                    await self._sample(self._tree.prefix, place, flows)
            if is_wide := len(place.usual) >= known + WIDE:
                del self._sought[place, answer]
            return is_wide

        if place.branches or not (place.lacking(met) and (unusual := self.unusual(place, met))):
            return False
        if (key := (place, unusual[0])) not in self._sought:
            self._sought[key] = self._tracer.tasks.spawn(seek(unusual[0]))
        return await self._sought[key]

    async def _mend(self, flow: Flow) -> None:
        tracer = self._tracer
        with suppress(Unsent):
            await Walk(tracer, self._tree, flow, "step").run(tracer.graph.vantages[flow.vantage], 0)

    def _part(self, own: Collection[Answer], theirs: Collection[Answer]) -> None:
        """Two last hops pass for one router until some prefix has only one of them."""
        graph, nodes = self._tracer.graph, {each.node for each in theirs if each}
        lacked: list[Interface] = [each for each in own if each and each not in theirs]
        for each in lacked:
            if each.node in nodes and graph.is_leaf(each.node):
                graph.set_apart(each)


def _repeats(met: Counter[Answer], among: Collection[Answer]) -> int:
    """An answer's first showing counts for nothing, since a wide balancer has ever new ones."""
    return sum(times - 1 for answer, times in met.items() if answer in among)
