"""From a wire that has lost its flows to the link that failed, if one did."""

from collections.abc import Awaitable, Callable, Iterable

from hopfleet.core.arrays import NONE
from hopfleet.core.tasks import Task
from hopfleet.monitor import locating
from hopfleet.monitor.asking import Asker
from hopfleet.monitor.baseline import FlowHop
from hopfleet.monitor.crossings import Crossings
from hopfleet.monitor.failures import Failures
from hopfleet.monitor.inquests import Inquests
from hopfleet.monitor.inspections import Health, Inspections
from hopfleet.monitor.locating import CONVERGENCE_S, Loss
from hopfleet.monitor.sentinels import Gate

NARROW_S = 25.0  # that a wire toward one origin waits for a busier link to explain it
OTHER_WAYS = 6  # traces that show whether an origin can still be reached


class Blame:
    """`sweep` is `Links.sweep`. `acquit` is called with a loss that is not borne out, and
    any flows that cross its wire."""

    def __init__(
        self,
        gate: Gate,
        asker: Asker,
        crossings: Crossings,
        inspections: Inspections,
        failures: Failures,
        sweep: Callable[[Iterable[int], float], Awaitable[list[Loss]]],
        acquit: Callable[[Loss, list[FlowHop]], None],
    ) -> None:
        self._prober, self._asker, self._crossings = gate.prober, asker, crossings
        self._failures, self._sweep, self._acquit = failures, sweep, acquit
        self._inspections, self._inquests = (
            inspections,
            Inquests(gate, crossings, inspections, sweep),
        )

    async def explain(self, loss: Loss) -> bool:
        """Whether a link's failure is behind it. That is announced, if it is news."""
        failures = self._failures
        if failures.absorb(loss):
            return True
        met, swept = [loss, *await self._rivals_of(loss)], {loss}
        rivals = [*met]
        while loss in rivals and not failures.absorb(loss):
            contenders = locating.contenders(rivals)
            if untried := [it for it in contenders if len(rivals) > 1 and not it.finding]:
                await self._prober.tasks.gather(map(self._try_directly, untried))
                continue
            cause = locating.likeliest(contenders)
            if cause not in swept:  # it may have been lost later, with wires that worked until then
                swept.add(cause)
                rivals += (more := [it for it in await self._rivals_of(cause) if it not in met])
                met += more
                continue
            cause.ends_a_bypass |= any(it.is_passable and it.is_bypassed for it in contenders)
            if not cause.verdict:
                cause.rivals = [*rivals]
                cause.verdict = self._prober.tasks.spawn(self._judge(cause))
            if (is_borne_out := await cause.verdict) is None:
                continue
            # Two links of one path may fail together.
            if is_borne_out and (cause is loss or not failures.absorb(cause)):
                return failures.absorb(loss)
            rivals.remove(cause)
        return loss in rivals

    async def _rivals_of(self, loss: Loss) -> list[Loss]:
        wires = [] if loss.is_the_end else locating.on_most(loss.ways)
        others = await self._sweep(wires, loss.first_seen)
        return [each for each in others if each is not loss and each.may_have_idled(loss)]

    async def _try_directly(self, loss: Loss) -> None:
        async def ask() -> None:
            finding = await self._inspections.of_link(loss.site)
            loss.finding = loss.finding or finding

        loss.trial = loss.trial or self._prober.tasks.spawn(ask())
        await loss.trial

    async def reconsider(self, loss: Loss) -> None:
        """A wire that has fallen idle with another may have failed too, then or since."""
        failures, inspect = self._failures, self._inspections.of_link
        for is_thorough in False, True:
            if failures.owns(loss):
                return
            finding = await inspect(loss.site, is_thorough)
            # An origin that changes its provider takes the routes to its addresses along.
            if not (finding.is_gone or (finding.health is Health.BROKEN and len(loss.origins) > 1)):
                return
        loss.finding, loss.is_proven = finding, True
        await self.names_a_router(loss)
        if not (failures.owns(loss) or await self._has_working_twin(loss)):
            await self._conclude(loss)

    async def _judge(self, loss: Loss) -> bool | None:
        """None if it turns out to work, so that a rival is likelier."""
        absorb = self._failures.absorb
        if absorb(loss) or (await self.names_a_router(loss) and absorb(loss)):
            return True
        if not await self._looks_like_a_failure(loss):
            return True
        if not loss.is_the_end and await self._has_working_twin(loss):
            return True
        return await self._conclude(loss)

    async def names_a_router(self, loss: Loss) -> bool:
        """Whether one at its ends or its rivals' is dead. That is announced."""
        found = await self._inquests.dead_router([loss, *loss.rivals])
        if found and not self._failures.has_router(found[0].far):
            self._failures.announce_router(found)
        return bool(found)

    async def _conclude(self, loss: Loss) -> bool | None:
        """Announce its link, unless a flow crosses it after all."""
        inquiry = self._prober.tasks.spawn(self._inspect(loss))
        proof = self._prober.tasks.spawn(self._crossings.is_shown_unused(loss.wire, loss.courses))
        crossing = await self._crossings.search(loss.wire, loss.pairs, loss.paths)
        losses, fellows = await inquiry, await self._lost_alike(loss)
        if crossing or not (await proof and await self._is_still_lost(loss)):
            self._acquit(loss, crossing)
            return False
        rivals = locating.contenders(loss.rivals or [loss])
        if losses[0].works and not all(it.works or it in losses for it in rivals):
            for each in losses:
                each.finding = losses[0].finding
            loss.verdict = None
            return None
        if not self._failures.absorb(loss):
            self._failures.announce(losses, fellows)
        return True

    async def _inspect(self, cause: Loss) -> list[Loss]:
        """The wires of its link. The first shows it best, and has what is found of it."""
        wires, found = cause.wires, [cause]
        if not (wires.is_veiled(cause.wire) or self._inspections.has_sibling(cause.site)):
            self._examine(cause)
        others = await self._sweep(wires.akin(cause.wire), cause.first_seen)
        if wires.is_veiled(cause.wire) and not cause.works:  # an egress goes with either link
            await self._prober.tasks.gather(map(self._try_directly, others))
            others = [each for each in others if not each.works]
        for each in found:
            found += [it for it in others if it not in found and it.is_of_one_link(each)]
        found.sort(key=lambda it: (not it.has_failed, wires.is_veiled(it.wire)))
        await self._examine(found[0])
        found[0].rivals = cause.rivals
        return found

    def _examine(self, loss: Loss) -> Task[None]:
        async def ask() -> None:
            if not (loss.has_failed or loss.works):
                loss.finding = await self._inspections.of_link(loss.site, is_thorough=True)

        loss.examination = loss.examination or self._prober.tasks.spawn(ask())
        return loss.examination

    async def _looks_like_a_failure(self, loss: Loss) -> bool:
        """A wire toward one origin also loses its flows when that origin changes its routes."""
        asker, baseline = self._asker, loss.wires.baseline
        cut_off = {baseline.origin.item(each.prefix) for each in loss.flow_hops}
        origins = cut_off if loss.is_cut else loss.origins
        is_transit, is_own = len(origins) > 1, baseline.index.addresses.inventory[loss.far] != NONE
        if any(each.is_silenced for each in loss.courses):  # it may only have ceased to send errors
            await self._try_directly(loss)
            if loss.works:
                return False
        if loss.is_the_end and (is_transit or is_own):
            return True
        if loss.is_cut:
            await self._prober.until(loss.first_seen + CONVERGENCE_S)
            loss.courses = (
                await asker.traces(each.flow_hop for each in loss.courses) or loss.courses
            )
        if not loss.is_cut:
            await self._prober.until(loss.first_seen + NARROW_S * (not is_transit))
            is_bypassed = loss.is_bypassed or loss.ends_a_bypass
            if loss.may_be_crossed or is_bypassed or not (is_transit or loss.has_lost_a_twin):
                return is_bypassed and not loss.may_be_crossed
            await self._try_directly(loss)  # all its origins may have moved
            return not loss.works or loss.is_gone_round
        if not loss.is_the_end:
            return is_transit and min(origins) > 0  # without ASes, they may all be one
        others = await asker.traces(asker.from_elsewhere(loss.flow_hops[0], OTHER_WAYS))
        short = [each for each in others if each.falls_short]
        return len(short) < len(others) and all(each.meets(loss.near) for each in short)

    async def _has_working_twin(self, loss: Loss) -> bool:
        """One link is several wires if its near router's aliases are not confirmed."""
        wires, identity = loss.wires, loss.wires.baseline.identity
        twins = [
            it for it in wires.into(loss.far) if identity[wires.near[it]] == identity[loss.near]
        ]
        return len(await self._sweep(twins, loss.first_seen)) < len(twins)

    async def _lost_alike(self, loss: Loss) -> list[int]:
        """A link from a silent router is one wire for each way into that. Its far address may be
        a loopback, though, and then the others are still crossed."""
        wires, asker = loss.wires, self._asker
        alike = [
            it for it in wires.into(loss.far) if it != loss.wire and loss.gap and wires.gap[it]
        ]
        asked = ((it, asker.present(wires.flow_hops(it))) for it in alike[:OTHER_WAYS])
        crossing = await self._prober.tasks.gather(self._crossings.among(*each) for each in asked)
        return [] if any(crossing) else alike

    async def _is_still_lost(self, loss: Loss) -> bool:
        """A silence counts only between two signs that its vantage hears."""
        asker, crossings = self._asker, self._crossings
        return bool(
            await asker.without_outages(loss.courses)
            and not await crossings.among(loss.wire, asker.present(loss.flow_hops), tries=2)
            and asker.present(loss.flow_hops)
            and await asker.without_outages(loss.courses)
        )
