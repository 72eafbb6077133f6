"""The links confirmed so far, by any shard, and who answers next to whom."""

import hashlib
import math
from collections import Counter, defaultdict
from collections.abc import Callable, Iterable, Iterator
from functools import partial
from itertools import islice
from typing import NamedTuple

from hopfleet.budget.ledger import Ledger
from hopfleet.budget.odds import Context
from hopfleet.core.addresses import Address, share_a_link
from hopfleet.core.tasks import Future
from hopfleet.planner.coverage import Coverage
from hopfleet.planner.notebook import Notebook, Row

Link = tuple[Address, Address, int]  # near, far, and the silent hops between them

MOST_CONTEXTS = 200_000
LEAD = 1.0  # standard deviations, by which a link must outnumber its rivals
MOST_NEARS = 256
OFTEN_SCRAMBLED = 20  # addresses: the vantage has a per-packet balancer on a busy path
FEW_SCRAMBLED, MANY_BLOCKS = 0.1, 6  # a share of the vantages, and the blocks of each


class Passage(NamedTuple):
    """How a flow once reached the far end of a link."""

    vantage: int
    prefix: int
    hop: int
    target: Address
    flow: int


def anonymous(near: Address) -> Address:
    """A stand-in for the silent router after `near`. No reply comes from a multicast address."""
    return b"\xff" + hashlib.blake2s(near, digest_size=15).digest()


class Graph:
    def __init__(self, ledger: Ledger, notebook: Notebook) -> None:
        self._ledger = ledger
        self._notebook = notebook
        self.coverage = Coverage(ledger)
        self.links: set[Link] = set()
        self.found = 0  # by this shard, counting those from one router to one address once
        self.on_link: Callable[[Address, Address], None] | None = None
        self.on_shared: Callable[[Address], None] = lambda _: None  # it may have several ways in
        self.passages: dict[Link, Passage] = {}
        self.scrambled: set[tuple[int, Address]] = set()  # unstable, and from which vantage
        self.scrambled_blocks: dict[int, set[int]] = {}  # by vantage
        self.sponsors: dict[Link, int] = {}  # the vantage whose one check confirmed it
        self.sightings: Counter[Link] = Counter()
        self.seen_by: Counter[Link] = Counter()  # a bit for each vantage
        self.doubters: dict[Link, set[int]] = {}  # vantages from which it did not hold
        self.repeats: defaultdict[int, Context] = defaultdict(partial(Context, one_router=True))
        self.checking: set[Link] = set()
        self.unchecked: list[Link] = []  # that an earlier owner was checking
        self.nears: dict[Address, list[tuple[Address, int]]] = {}  # of each far address
        self.fars: dict[Address, list[Address]] = {}  # of each near address
        self.longest_gap: dict[Address, int] = {}  # after each address that has a successor
        self.transit: set[Address] = set()  # some path goes on past it, other than round a loop
        self.unstable: set[Address] = set()  # one flow saw it and another at the same hop
        self.balanced: set[Address] = set()  # it has siblings
        self.faces: dict[Address, dict[int, Address]] = {}  # of two-faced routers, by vantage
        self.tested: set[tuple[Address, Address]] = set()  # for being faces of one router
        self.first_tests: dict[Address, Future[None]] = {}  # of those, by router
        self.idle_sweeps: Counter[tuple[Address, Address]] = Counter()
        self._siblings: set[tuple[Address, Address, bool]] = set()
        self._faces_with: dict[Address, set[Address]] = {}
        self._after: defaultdict[Address, Context] = defaultdict(Context)
        self._after_toward: dict[tuple[Address, int], Context] = {}
        self._before: defaultdict[Address, Context] = defaultdict(Context)
        self._around: defaultdict[tuple[Address, int], Context] = defaultdict(Context)

    def after(self, address: Address, priority: int) -> Context:
        """Probes one hop past this router. Those of one priority go to much the same place."""
        router = self._ledger.identity(address)
        context = self._after_toward.get((router, priority))
        if context is None:
            if len(self._after_toward) >= MOST_CONTEXTS:
                self._after_toward = dict(
                    islice(self._after_toward.items(), MOST_CONTEXTS // 2, None)
                )
            context = self._after_toward[router, priority] = Context(self._after[router])
        return context

    def before(self, address: Address) -> Context:
        """Probes one hop short of this interface."""
        context = self._before[address]
        if not context.trials and (nears := self.nears.get(address)):
            context.answers = {near: 1 for near, gap in nears[-8:] if not gap}
            context.trials = len(context.answers)
        return context

    def around(self, address: Address, offset: int) -> Context:
        """Probes across silence, `offset` hops from this router. 0 stands for retries."""
        return self._around[self._ledger.identity(address), offset]

    def joins(self, near: Address, far: Address, gap: int) -> bool:
        """Whether the link is confirmed, from this or another interface of the near router."""
        if (near, far, gap) in self.links:
            return True
        identity = self._ledger.identity
        router = identity(near)
        return any(g == gap and identity(n) == router for n, g in self.nears.get(far, ())[-64:])

    def leads_to_drained(self, address: Address) -> bool:
        """Whether a router that comes next is withholding replies."""
        ledger, after = self._ledger, self._after.get(self._ledger.identity(address))
        successors = ledger.footprint(after) if after and ledger.losses else []
        return any(account.may_withhold(ledger.cursor) for account, _ in successors)

    def is_fickle(self, address: Address) -> bool:
        """Whether silence after this router is a poor sign that a path ends there."""
        if address not in self.transit or address in self.unstable:
            return address in self.transit
        if self.leads_to_drained(address):
            return True
        retries = self._around.get((self._ledger.identity(address), 0))
        return retries is not None and sum(retries.answers.values()) > 1 + 0.1 * retries.trials

    def is_shared(self, far: Address) -> bool:
        """Whether several routers lead to this address, as to a loopback or over a LAN."""
        nears, identity = self.nears.get(far, ()), self._ledger.identity
        return len(nears) > 1 and len({identity(n) for n, gap in nears[:12] if not gap}) > 1

    def ways_in(self, far: Address) -> int:
        identity = self._ledger.identity
        return len({identity(near) for near, _ in self.nears.get(far, ())})

    def faces_with(self, face: Address) -> set[Address]:
        """All the known faces of a router."""
        return self._faces_with[face]

    def seen_together(self, a: Address, b: Address) -> bool:
        """By one vantage, so that they are not two faces of a router."""
        return bool(self.coverage.viewers[a] & self.coverage.viewers[b])

    def add_faces(self, a: Address, b: Address) -> None:
        if b not in self._faces_with.get(a, ()):
            faces = self._faces_with.get(a, {a}) | self._faces_with.get(b, {b})
            for face in sorted(faces):
                self.faces.setdefault(face, {})
                self._faces_with[face] = faces
                self.on_shared(face)

    def seers(self, face: Address) -> list[int]:
        """The vantages that are shown this face."""
        viewers = self.coverage.viewers[face]
        for other in self._faces_with[face] - {face}:  # as other shards found
            viewers |= sum(1 << v for v, shown in self.faces[other].items() if shown == face)
        return [vantage for vantage in range(viewers.bit_length()) if viewers >> vantage & 1]

    def is_egress(self, address: Address) -> bool:
        """Whether all that follows it is the other end of its own link. A loop's turn is too."""
        fars = self.fars.get(address, ())
        return len(fars) == 1 and address in self.transit and share_a_link(address, fars[0])

    def may_pair(self, far: Address) -> bool:
        """Whether the address alone does not tell which link a probe came over."""
        return far in self.faces or self.is_egress(far) or self.is_shared(far)

    def are_siblings(self, a: Address, b: Address) -> bool:
        return ((a, b, False) if a < b else (b, a, False)) in self._siblings

    def between(self, near: Address, far: Address, most: int = 16) -> list[Address]:
        """Answering routers that are known to lie between the two."""
        nears = self.nears.get(far, ())[-most:]
        return [middle for middle, gap in nears if not gap and self.joins(near, middle, 0)]

    def confirm(self, link: Link) -> None:
        self.found += not self.joins(*link)
        if self._add(link):
            self._notebook.note("links", *link, False)

    def scramble(self, vantage: int, address: Address, priority: int) -> None:
        """One of a vantage's flows was answered by this address and another at one hop."""
        self.unstable.add(address)
        self.scrambled.add((vantage, address))
        self.scrambled_blocks.setdefault(vantage, set()).add(priority // 2)
        self._ledger.account(address).back_off = None  # its silences were no sign of a limit

    def is_scrambled(self, vantage: int, priority: int) -> bool:
        """Whether a per-packet balancer lies on some of the vantage's paths to this block."""
        return priority // 2 in self.scrambled_blocks.get(vantage, ())

    def scrambled_for(self, priority: int) -> set[int]:
        return {
            vantage for vantage in self.scrambled_blocks if self.is_scrambled(vantage, priority)
        }

    def is_scrambled_at_source(self, scrambled: set[int], vantages: int) -> bool:
        """Whether the balancers on the way to a block lie near the few vantages that are
        `scrambled_for` it, as it seems if those meet them on the way to many others too."""
        is_few = 0 < len(scrambled) <= max(FEW_SCRAMBLED * vantages, 1)
        return is_few and all(len(self.scrambled_blocks[v]) >= MANY_BLOCKS for v in scrambled)

    def is_suspect(self, link: Link) -> bool:
        """It passed one check, but both its ends have since proved unstable from there."""
        near, far, _ = link
        if not {near, far} <= self.unstable or (vantage := self.sponsors.get(link)) is None:
            return False
        return (vantage, near) in self.scrambled or (vantage, far) in self.scrambled

    def note_doubts(self) -> None:
        """When tracing is over, mark the links that no flow could prove."""
        known = ((near, far, gap) for far in self.unstable for near, gap in self.nears.get(far, ()))
        unproven = self.doubters.keys() - self.links
        doubtful = {*filter(self.is_suspect, known), *unproven, *self._shortcuts()}
        prevailing = doubtful & self._prevailing() if doubtful else set()
        for link in sorted(doubtful):
            if link in prevailing:
                self.confirm(link)
            else:
                self._notebook.note("links", *link, True)

    def _prevailing(self) -> set[Link]:
        """The link into each address that was seen far more often than one that skips it.

        Two packets take branches of one length at least twice as often as they differ in any one
        way, so the true router before an address is the one most seen there."""
        seen: defaultdict[Address, list[tuple[int, Link]]] = defaultdict(list)
        for link, times in self.sightings.items():
            seen[link[1]].append((times, link))
        prevailing = set()
        for rivals in seen.values():
            (times, link), *others = sorted(rivals, reverse=True)
            router = self._ledger.identity(link[0])
            elsewhere = (n for n, other in others if self._ledger.identity(other[0]) != router)
            second = max(elsewhere, default=0)
            is_skipped = any((other[0], link[0], 0) in self.sightings for _, other in others)
            if is_skipped and not link[2] and times - second > LEAD * math.sqrt(times + second):
                prevailing.add(link)
        return prevailing

    def _shortcuts(self) -> Iterator[Link]:
        """Links that skip a known router or call it silent, and that only scrambled vantages saw.

        Per-packet branches of unequal length make these all along a path, too many for a check
        to catch each."""
        at: defaultdict[Address, int] = defaultdict(int)
        for vantage, address in self.scrambled:
            at[address] |= 1 << vantage
        counts = Counter(vantage for vantage, _ in self.scrambled)
        often = sum(1 << vantage for vantage, count in counts.items() if count >= OFTEN_SCRAMBLED)
        for link, vantages in self.seen_by.items():
            near, far, _ = link
            steady = vantages & ~(often | at.get(near, 0) | at.get(far, 0))
            if not steady and self.between(near, far, MOST_NEARS):
                yield link

    def add_siblings(self, a: Address, b: Address, terminal: bool) -> None:
        key = (a, b, terminal) if a < b else (b, a, terminal)
        if a != b and key not in self._siblings:
            self._siblings.add(key)
            self.balanced.update((a, b))
            self._notebook.note("siblings", *key)

    def restore_siblings(self, siblings: Iterable[Row]) -> None:
        for a, b, terminal in siblings:
            self._siblings.add((a, b, terminal))
            self.balanced.update((a, b))

    def follow(self, links: Iterable[Row]) -> None:
        """Take in `links` findings that others saved."""
        for near, far, gap, per_packet in links:
            if per_packet:
                self.unstable.update((near, far))
            elif self._add((near, far, gap)) and not self.coverage.hits[far]:
                self.coverage.foreign.add(far)

    def follow_faces(self, faces: Iterable[Row]) -> None:
        for vantage, address, face in faces:
            self.add_faces(address, face)
            self.faces[address][vantage] = face

    def _add(self, link: Link) -> bool:
        if link in self.links:
            return False
        near, far, gap = link
        self.links.add(link)
        self.nears.setdefault(far, []).append((near, gap))
        self.fars.setdefault(near, []).append(far)
        if len(self.nears[far]) > 1 or far in self.faces:
            self.on_shared(far)
        if share_a_link(near, far):
            self.on_shared(near)
        self.longest_gap[near] = max(self.longest_gap.get(near, 0), gap)
        if self.on_link:
            self.on_link(near, far)
        return True
