"""What one flow's results say so far: who is at each hop, and whether its path has ended."""

from contextlib import suppress

from hopfleet.core.addresses import Address, share_a_link
from hopfleet.core.findings import Ending
from hopfleet.core.probes import Outcome
from hopfleet.evidence import ends
from hopfleet.evidence.trace import Trace, is_from_host
from hopfleet.planner import constants
from hopfleet.planner.model.graph import THE_TARGET, Interface, network_of
from hopfleet.planner.model.tree import Tree
from hopfleet.planner.paths.tracing.proving import router_of
from hopfleet.planner.paths.tracing.tracer import Tracer
from hopfleet.planner.probing import Flow, Unsent


class Reading:
    def __init__(self, tracer: Tracer, tree: Tree, flow: Flow, step: str) -> None:
        self._tracer, self._tree, self._flow, self._step = tracer, tree, flow, step
        self.replies: dict[int, Interface] = {}
        self.nameless: dict[int, Address | None] = {}  # silent, or from no identity
        self.beyond = constants.LONGEST_PATH + 1  # the first hop that is known to be past the end

    def update(self) -> None:
        """Call after every probe."""
        results, target = self._flow.results, self._flow.target
        replies: dict[int, Interface] = {}
        nameless: dict[int, Address | None] = {}
        for hop, result in results.items():
            if (address := router_of(result)) in self._tracer.recurring.addresses:
                nameless[hop] = address
            elif address:
                # The router before one that answers twice forwards expired packets.
                if self._tracer.is_early(result) or router_of(results.get(hop + 1)) == address:
                    nameless[hop] = None
                else:
                    replies[hop] = self._tracer.graph.interface(address)
            elif result.outcome is Outcome.UNANSWERED:
                nameless[hop] = None
            elif result.outcome is Outcome.TIME_EXCEEDED:
                nameless[hop] = THE_TARGET if result.responder == target else result.responder
            else:
                self.beyond = min(self.beyond, hop)
        self.replies, self.nameless = replies, nameless

    def loop(self) -> list[Interface]:
        """Its routers, if the flow goes round."""
        if len({*self.replies.values()}) == len(self.replies):
            return []
        return [self.replies[hop] for hop in self._trace().turn or () if hop in self.replies]

    def _trace(self, before: int = constants.LONGEST_PATH + 1) -> Trace:
        flow = self._flow
        results = (result for hop, result in flow.results.items() if hop < before)
        return ends.read(flow.vantage, flow.target, results)

    def ends_at(self, at: Interface, hop: int, free: int, last: int) -> bool:
        """Whether the path seems to end at a router. `free` is the next hop that was not asked,
        and `last` that of the next reply, or 0."""
        tree, goal = self._tree, self._tree.goal and self._tree.goal.node
        if at.node is goal:
            return True
        if tree.loops and last == free and (after := self.replies[last]).node is not goal:
            passed = [reply.node for h, reply in self.replies.items() if h <= hop]
            return after.node in passed or self._is_way_back(at, after, last)
        if last or at.node in tree.next:
            return False
        if free >= self.beyond or free == hop + 1:
            return free >= self.beyond
        trace = self._trace(before=free)
        trace.top = max(trace.top, hop)  # a walk may come there by inference
        return ends.falls_silent(trace, self.look(at))

    def may_turn_back(self, at: Interface, hop: int) -> bool:
        """Whether it takes a probe two hops on to tell."""
        if not self._tree.loops or hop + 2 in self._flow.results:
            return False
        after, is_known = self.replies.get(hop + 1), at in self._tree.destination.last_hops
        return bool(after and not is_known and share_a_link(at.address, after.address))

    def look(self, at: Interface | None) -> int:
        """The silent hops that end a path after a router: as many as the census can see past,
        unless the router is likely to be the last hop."""
        tree, goal = self._tree, self._tree.goal and self._tree.goal.node
        if at and not any(between for _, between in at.after):
            is_sibling = goal and not at.after and at.node.is_sibling_of(goal)
            if is_sibling or (at in tree.destination.last_hops and (not goal or goal in tree.next)):
                return constants.SHORT_LOOK
        is_answered = tree.ending is Ending.REACHED and goal not in tree.next
        return constants.LONGEST_PATH if is_answered else constants.LONG_LOOK

    async def is_true_end(self, at: Interface, hop: int, nameless: int) -> bool:
        """Whether the flow's path ends at a router, or that many nameless hops after it. The census
        has vouched for the tree's own last hop, and any other has to be borne out."""
        tree, flow, goal = self._tree, self._flow, self._tree.goal
        if at.node in tree.next or (goal and at.node is goal.node):
            return True
        reply_sources_goal = self._reply_sources_goal(at)
        is_last_hop = reply_sources_goal or at in tree.destination.last_hops
        # Another prefix's end excuses no gap: the census may yet revise it.
        has_gap = hop + 1 < self.beyond <= constants.LONGEST_PATH and not reply_sources_goal
        has_gap &= hop > 0  # the tracer has insisted on the first hop
        is_lossy = at.address in tree.destination.lossy_after
        # Lost replies must not end a tree short of its last hop, or at a router that leads on.
        is_short = goal is not None and goal.node not in tree.next
        is_short |= not self._tracer.graph.is_leaf(at.node)
        is_doubtful = has_gap or (
            is_short and hop > 0 and not (reply_sources_goal or tree.loops or nameless)
        )
        is_lossy |= is_doubtful and self._tracer.proving.is_lossy(flow.vantage)
        tries = constants.MOST_TRIES if is_lossy else 2 * constants.PROBE_TRIES * is_doubtful
        if goal and not await self._stays_silent(at, hop + 1, goal, tries):
            return False
        is_plausible = self._is_plausible(at, hop, is_last_hop)
        after = flow.results.get(hop + 1) if hop and self.beyond == hop + 1 else None
        if after and is_from_host(after, flow) and after.id > flow.results[hop].id:
            return True
        if not is_plausible:
            return False
        if self.beyond <= hop + 1:
            return is_last_hop or await self._is_final(at, hop)
        await self._tracer.ask(flow, hop + nameless + 1, [(None, 0.9)], self._step)
        for _ in range(constants.PROBE_TRIES):  # silence counts only if the router still answers
            if await self._tracer.ask(flow, hop, [(at.address, 0.9)], self._step):
                return True
            await self._tracer.prober.sleep(constants.REFILL_S)
        return False

    def _is_plausible(self, at: Interface, hop: int, is_last_hop: bool) -> bool:
        tree, goal = self._tree, self._tree.goal
        if goal and at.node in goal.node.before:
            # Both may come before a silent last hop, which takes a few flows to believe.
            # More while none has got through, since all later walks will stop here too.
            tree.early_ends[at] += 1
            if tree.early_ends[at] < constants.STRIKES ** (1 + (goal.node not in tree.next)):
                return False
        # A path that ends this near is more likely filtered, unless the vantage is in that network.
        is_home = goal is not None and network_of(goal) == network_of(at)
        is_home &= self._flow.vantage in self._tracer.far_sighted
        # A prefix without a route is refused by the first router that knows.
        is_unrouted = tree.ending is Ending.UNREACHABLE and self.beyond == hop + 1
        nearest = 1 if is_last_hop or is_home or is_unrouted else constants.OWN_HOPS + 1
        return nearest <= hop < constants.LONGEST_PATH

    async def _is_final(self, at: Interface, hop: int) -> bool:
        """Of a reply from past the end. The route may have grown longer since, and a filter may
        pass the target's own address only."""
        flow, tracer = self._flow, self._tracer
        final = flow.results[self.beyond]
        is_refused = not is_from_host(final, flow)
        if hop in flow.results and final.id < flow.results[hop].id:
            footprint = [(at.address if is_refused else None, 0.9)]
            if await tracer.ask(flow, hop + 1, footprint, self._step):
                return False
        return not is_refused or flow.target == tracer.flows.address(flow.prefix)

    def _is_way_back(self, at: Interface, after: Interface, hop: int) -> bool:
        """In a loop, the two ends of one link, and then no new router. But where the one before the
        last hop answers from its egress, the way in looks the same."""
        last_hops = self._tree.destination.last_hops
        goes_on = self.replies.get(hop + 1, at).identity != at.identity
        if (goes_on and at not in last_hops) or not share_a_link(at.address, after.address):
            return False
        ways_in = self._tree.goal.before if self._tree.goal else []
        is_egress = any(share_a_link(each.near.address, each.far.address) for each in ways_in)
        return at in last_hops or not (is_egress or after in last_hops)

    def _reply_sources_goal(self, interface: Interface) -> bool:
        """Whether it is the last hop's side toward a vantage that hangs on it. Paths from there
        to elsewhere leave by the link that others arrive on."""
        goal = self._tree.goal
        return goal is not None and (
            interface.identity == goal.identity
            or any(
                share_a_link(far.address, each.address) and far is not each
                for far, _ in interface.after
                for each in goal.node.interfaces
            )
        )

    async def _stays_silent(self, at: Interface, hop: int, goal: Interface, tries: int) -> bool:
        """Of the hop after `at`, where a last hop with a tight limit may be. One flow finds out
        for all that end there, and they try for themselves only if it draws a reply."""
        tracer = self._tracer
        if not tries or hop >= self.beyond:
            return True
        if (running := tracer.silences.get((at, goal))) and await running:
            return True
        tracer.silences[at, goal] = own = tracer.tasks.spawn(self._insist(hop, goal, tries))
        return await own

    async def _insist(self, hop: int, goal: Interface, tries: int) -> bool:
        tracer, flow = self._tracer, self._flow
        with suppress(Unsent):
            pause = tracer.prober.sleep(constants.REFILL_S / 2)
            for _ in range(tries):
                await pause
                pause = tracer.prober.sleep(constants.REFILL_S * (0.5 + tracer.random.random()))
                await tracer.ask(flow, hop, [(goal.address, 0.5), (None, 0.5)], self._step)
                if flow.results[hop].responder:
                    return False
            return True
        return False
