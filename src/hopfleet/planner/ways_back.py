"""A routing loop may send packets back the way they came, over links that are seen no other way."""

from contextlib import suppress
from itertools import cycle, islice, zip_longest

from hopfleet.budget.odds import Context
from hopfleet.core.addresses import Address, share_a_link
from hopfleet.planner.trace import Abandoned, Trace
from hopfleet.planner.tracer import Tracer
from hopfleet.planner.tree import Place, Tree

FLOWS_PER_WAY, FLOWS_PER_OLD_WAY = 6, 2
RETRIES = (8, 16, 32)  # flows from where a way in was seen, while it has no way back
MOST_FLOWS = 300
OTHER_VANTAGES = 12  # which may be shown other addresses


async def find_ways_back(tracer: Tracer, tree: Tree, prefix: int) -> None:
    """`prefix` loops at the tree's last hop."""
    context, found, sent = Context(one_router=True), set[Address](), 0
    ends = {far for _, far in tree.ends}

    async def turn(vantage: int, hop: int, in_full: bool) -> None:
        trace = Trace(tracer, tracer.flow(vantage, prefix, tree.priority))
        with suppress(Abandoned):
            await trace.probe(hop + 1, "loop", context)
            if (back := trace.routers.get(hop + 1)) and (in_full or back not in found):
                found.add(back)
                await trace.backward(hop + 1, lambda at, a: at < hop or a in ends)

    async def send(places: list[Place], flows: int) -> None:
        nonlocal sent
        wave = list(enumerate(islice(cycle(places), min(flows, MOST_FLOWS - sent)), sent))
        sent += len(wave)
        await tracer.tasks.gather(turn(*place, i < len(tree.ends)) for i, place in wave)

    vantages = tracer.rng.sample(range(tracer.vantages), min(tracer.vantages, OTHER_VANTAGES))
    others = [(vantage, path[-1][0]) for vantage in vantages if (path := tree.path(vantage))]
    places = [place for row in zip_longest(*tree.ends.values(), others) for place in row if place]
    per_way = FLOWS_PER_WAY if tree.forebear is None else FLOWS_PER_OLD_WAY
    while places and sent < (wanted := min(per_way * max(len(found), len(tree.ends)), MOST_FLOWS)):
        await send(places, wanted - sent)
    for flows in RETRIES if tree.forebear is None else ():
        # Where routers answer from the ingress, a way back is the other end of a way in.
        matched = {end for end in ends if any(share_a_link(end, back) for back in found)}
        lacking = [seen for (_, end), seen in tree.ends.items() if matched and end not in matched]
        await send([place for seen in lacking for place in seen], flows * min(len(lacking), 2))
