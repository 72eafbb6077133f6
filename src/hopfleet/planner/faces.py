"""Routers that answer each vantage from another address, such as the one that leads back to it.

The map works out who sees which *face*. This only makes sure that the vantages have looked.
"""

from collections.abc import Callable, Iterable
from contextlib import suppress
from functools import cache, partial, reduce
from itertools import islice
from operator import or_

from hopfleet.planner import constants
from hopfleet.planner.graph import Arc, Interface, Link, Node, key_of
from hopfleet.planner.probing import Unsent
from hopfleet.planner.stepping import step_from
from hopfleet.planner.tracer import Tracer
from hopfleet.planner.tree import Place, Tree

# In the keys of searches, where others have a vantage.
_TESTED, _PLAIN, _CROSSED, _PASSED = 1 << 32, 1 << 33, 1 << 34, 1 << 35


async def ask_for_faces(tracer: Tracer, tree: Tree, most: int) -> None:
    """Have up to `most` vantages meet each such router in the tree."""
    await _pass_routers(tracer, tree)
    tree.refresh()
    suspects: dict[Node, list[Link]] = {}
    has_loopback = cache(_has_loopback)  # many arcs lead to a hub
    for arcs in tree.next.values():
        for arc in arcs:
            if len(arc.far.interfaces) > 1 and _is_suspect(tracer, arc, has_loopback):
                suspects.setdefault(arc.far, []).append(arc.links[0])
    await tracer.tasks.gather(_Faces(tracer, tree, links).run(most) for links in suspects.values())
    await _ask_strangers(tracer, tree)


async def _pass_routers(tracer: Tracer, tree: Tree) -> None:
    """Have several vantages pass each router. A face that is known only as another prefix's last
    hop looks like a router of its own, until a link leads on from it."""
    tree.refresh()
    passing: dict[Node, int] = {}
    works = []
    for near, arcs in tree.next.items():
        for arc in arcs:
            if arc.between or not near.before or arc.far not in tree.next:
                continue
            met = _viewers(arc.far)
            lacking = constants.FEWEST_FACES - met.bit_count()
            is_cool = not (tracer.is_hot(arc.links[0].near) or tracer.is_hot(arc.links[0].far))
            if lacking > 0 and is_cool and tree.passing(near, passing) & ~met:
                places = [place for place in tree.places(near) if not met >> place[0] & 1]
                tracer.random.shuffle(places)
                unasked = (k for k in places if tracer.claim(arc.far.own_key, k[0], _PASSED))
                works += [_pass(tracer, tree, arc.links[0], k) for k in islice(unasked, lacking)]
    await tracer.tasks.gather(works)


def _viewers(node: Node) -> int:
    return reduce(or_, [each.seen_by for each in node.interfaces], 0)


async def _pass(tracer: Tracer, tree: Tree, link: Link, place: Place) -> None:
    with suppress(Unsent):
        tree.refresh()
        await step_from(tracer, tree, tracer.flow(tree, place[0]), link.near.node, place[1], "face")


async def _ask_strangers(tracer: Tracer, tree: Tree) -> None:
    """Where the next hop hides its ingress, step there from each kind of vantage that comes by."""
    tree.refresh()
    passing: dict[Node, int] = {}
    links = []
    for near, arcs in tree.next.items():
        for arc in arcs:
            if arc.between or arc.far.is_egress or not (near.before and arc.far.before):
                continue
            is_wide = near.is_tentative or len(arc.interfaces) > 1
            if is_wide or arc.far.is_shared:
                strangers = _strangers(tracer, arc.interfaces)
                if strangers and strangers & tree.passing(near, passing):
                    links.append(arc.links[0])
    await tracer.tasks.gather(_cross(tracer, tree, link) for link in links)


def _strangers(tracer: Tracer, interfaces: Iterable[Interface]) -> int:
    """A bit for each vantage that elsewhere sees other faces than all who have seen these."""
    strangers = -1
    for interface in interfaces:
        seen_by = interface.seen_by
        while seen_by and strangers:
            vantage = seen_by.bit_length() - 1
            strangers &= tracer.unlike[vantage]
            seen_by ^= 1 << vantage
    return max(strangers, 0)


async def _cross(tracer: Tracer, tree: Tree, link: Link) -> None:
    if not (key := tracer.claim(link.near.node.own_key, link.far.node.key, _CROSSED)):
        return
    places, met = tree.places(link.near.node), {link.far}

    async def send(vantage: int, hop: int) -> None:
        with suppress(Unsent):
            tree.refresh()
            flow = tracer.flow(tree, vantage)
            crossed = await step_from(tracer, tree, flow, link.near.node, hop, "face")
            met.update(each.far for each in crossed if each.near.node is link.near.node)

    for flows in constants.AIMED_WAVES:
        strangers = _strangers(tracer, met | link.arc.interfaces)
        if not (places := [place for place in places if strangers >> place[0] & 1]):
            tracer.searched.discard(key)  # another tree may bring other vantages
            return
        await tracer.tasks.gather(send(*k) for k in tracer.random.choices(places, k=flows))


def _has_loopback(node: Node) -> bool:
    """Whether several identities lead to one of its addresses."""
    befores = (each.before for each in node.interfaces if len(each.before) > 1)
    return any(k.near.identity != before[0].near.identity for before in befores for k in before)


def _is_suspect(tracer: Tracer, arc: Arc, has_loopback: Callable[[Node], bool]) -> bool:
    if hash((arc.far.key, _PLAIN)) in tracer.searched:
        return False
    hides_ingress = len(arc.interfaces) > 1 or has_loopback(arc.far)
    return hides_ingress and _met_by(tracer, arc.far) is not None


def _met_by(tracer: Tracer, node: Node) -> int | None:
    """A bit for each vantage that has seen the router, or None once one has seen two addresses."""
    met = 0
    for interface in node.interfaces:
        if met & interface.seen_by:
            if key := tracer.claim(node.key, _PLAIN):
                tracer.finish_searches([key])
            return None
        met |= interface.seen_by
    return met


class _Faces:
    """Of one router, which `links` lead to."""

    def __init__(self, tracer: Tracer, tree: Tree, links: list[Link]) -> None:
        self._tracer, self._tree, self._far = tracer, tree, links[0].far
        self._places = {link: tree.places(link.near.node) for link in links}
        self._keys: list[int] = []

    async def run(self, most: int) -> None:
        tracer = self._tracer
        ways = [(link, place) for link, places in self._places.items() for place in places]
        tracer.random.shuffle(ways)
        # Parallel links look the same until one vantage has been asked several times.
        if self._claim(_TESTED):
            await tracer.tasks.gather(self._meet(*way) for way in ways[:2] * constants.TRIES)
        for count in (constants.TRIES, most):
            if (met := _met_by(tracer, self._far.node)) is None:
                return
            unmet = (way for way in ways if not met >> way[1][0] & 1 and self._claim(way[1][0]))
            await tracer.tasks.gather(self._meet(*way) for way in islice(unmet, count))
        await self._insist(ways)
        if met := _met_by(tracer, self._far.node):
            self._tell_vantages_apart(met)
            await self._pair()
        tracer.finish_searches(self._keys)

    async def _insist(self, ways: list[tuple[Link, Place]]) -> None:
        """No link leads on from a last hop's faces. So in a small fleet only many flows from each
        vantage tell them from the branches of a balancer."""
        tracer, tree = self._tracer, self._tree
        if len(tracer.unlike) > constants.FEWEST_FACES or not tree.ends_at(self._far.node):
            return
        for link, place in ways:
            is_open = _met_by(tracer, self._far.node) and not tracer.is_hot(self._far)
            if is_open and self._claim(place[0], _TESTED):
                await self._ask(link, [place], [constants.AIMED_TRIES], lambda: True)

    def _claim(self, *parts: int) -> bool:
        if key := self._tracer.claim(self._far.node.key, *parts):
            self._keys.append(key)
        return bool(key)

    async def _meet(self, link: Link, place: Place) -> None:
        def has_met() -> bool:
            return bool(_viewers(self._far.node) >> place[0] & 1)

        await self._ask(link, [place], (1,) * constants.TRIES, has_met)

    async def _pair(self) -> None:
        """Each way in is a link to each face that its vantages see."""

        def leads_to(link: Link, face: Interface) -> bool:
            return face in link.arc.interfaces

        works = []
        for link, places in self._places.items():
            for face in self._far.node.interfaces:
                seeing = [place for place in places if face.seen_by >> place[0] & 1]
                near = link.near.node
                if seeing and near.is_tentative and self._claim(near.own_key, key_of(face.address)):
                    works.append(self._pair_each(near.interfaces[:], face, seeing))
                    continue
                is_paired = partial(leads_to, link, face)
                is_lacking = seeing and not is_paired()
                if is_lacking and self._claim(key_of(link.near.address), key_of(face.address)):
                    works.append(self._ask(link, seeing, constants.PAIRING_WAVES, is_paired))
        await self._tracer.tasks.gather(works)

    async def _pair_each(self, ways: list[Interface], face: Interface, places: list[Place]) -> None:
        """Parallel links to one router look like as many routers that all lead to this one."""
        tracer, tree, proven = self._tracer, self._tree, self._tracer.proving.proven
        lacking = {way for way in ways if (way.address, face.address, 0) not in proven}

        async def send(vantage: int, hop: int) -> None:
            flow, like = tracer.flow(tree, vantage), [(ways[0].address, constants.PASSING)]
            with suppress(Unsent):
                if (way := await tracer.ask(flow, hop, like, "face")) in lacking:
                    lacking.remove(way)
                    await tracer.ask(flow, hop + 1, [(face.address, 0.9)], "face")
                    await tracer.proving.prove(flow, hop, hop + 1)

        for _ in range(constants.TRIES):
            wave = tracer.random.choices(places, k=len(ways) if lacking else 0)
            await tracer.tasks.gather(send(*place) for place in wave)

    async def _ask(
        self, link: Link, places: list[Place], waves: Iterable[int], is_done: Callable[[], bool]
    ) -> None:
        tracer, tree = self._tracer, self._tree

        for flows in waves:
            drawn = tracer.random.choices(places, k=flows)
            await tracer.tasks.gather(_pass(tracer, tree, link, place) for place in drawn)
            if is_done():
                return

    def _tell_vantages_apart(self, met: int) -> None:
        """Only from a router whose faces many vantages have seen by the same way in."""
        faces = self._far.node.interfaces
        is_clear = any(link.arc.interfaces.issuperset(faces) for link in self._places)
        if self._keys and is_clear and met.bit_count() >= constants.DRAWS:
            for face in faces:
                for vantage in range(face.seen_by.bit_length()):
                    if face.seen_by >> vantage & 1:
                        self._tracer.unlike[vantage] |= met & ~face.seen_by
