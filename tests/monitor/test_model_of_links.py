"""Random failures, drains and dead routers, one or two at a time, scored against the truth.

`python -m tests.monitor.test_model_of_links drawn|small FIRST LAST` tries a range of seeds.
"""

import dataclasses
import sys
import tempfile
from collections import Counter
from itertools import pairwise, product
from pathlib import Path
from random import Random

import numpy as np
import pytest

from hopfleet.core.addresses import parse
from hopfleet.core.events import OF_LINKS
from hopfleet.lab.emulator import SIZES, Change, Kind
from hopfleet.lab.emulator.drawing import Drawing
from hopfleet.lab.emulator.patches import Patched
from hopfleet.lab.emulator.profiles import Profile
from hopfleet.lab.emulator.tables import Quirk, Source
from hopfleet.lab.simulator import simulate
from hopfleet.lab.simulator.watch import Watch

NAMED_S, CLOSED_S = 120, 300  # within which an event must come, and end
FLOWS, DRAINED = 12, 200
FAULTS = "missed", "false", "unclosed"


def drawn(random):
    """Three layers of routers, of which half answer probes and half are listed."""
    drawing = Drawing(4, seed=random.randrange(999))
    layers = [["core"], *([f"{it}{n}" for n in range(random.choice((2, 2, 3)))] for it in "ABC")]
    for before, after in pairwise(layers):
        for near, far in product(before, after):
            middle = f" {near}{far} " if random.random() < 0.2 else " "
            drawing.link(near + middle + far)
            if middle == " " and random.random() < 0.1:
                drawing.widen(f"{near} {far}", 2)
    drawing.sites(f"{'|'.join(layers[-1][:2])} D e# last#", 2, 3)
    drawing.sites(f"{'|'.join(layers[-1][-2:])} E e# last#", 2, 3)
    for name in drawing.names:
        source = Source.LOOPBACK if random.random() < 0.1 else Source.INGRESS
        drawing.set(name, echoes=random.random() < 0.6, inventory=random.random() < 0.5)
        drawing.set(name, source=source)
    return drawing.network()


def small(random):
    shape = SIZES["small"].changed(["prefixes=300", "agents=6"])
    return Profile.named("plain", shape, ()).network(random.randrange(1 << 30))


class Truth:
    def __init__(self, network):
        self.network, self.edges = network, network.edges
        firsts = np.unique(network.prefixes["router"], return_index=True)[1].tolist()
        self.pairs = list(product(range(len(network.vantages)), firsts))

    def paths(self, network):
        return [
            network.path(vantage, network.target(prefix), flow, flow)
            for (vantage, prefix), flow in product(self.pairs, range(FLOWS))
        ]

    def used(self, network):
        """The links on the way to several origins, whose failure changes an address."""
        origins = {}
        for path in self.paths(network):
            for hop in path[1:]:
                origins.setdefault(self.edges["link"].item(hop.edge), set()).add(path[-1].router)
        domains, is_drawn = self.network.routers["domain"], len(self.network.domains) == 1
        return {
            link
            for link, ends in origins.items()
            if len(ends if is_drawn else {*domains[[*ends]].tolist()}) > 1 and self.shows(link)
        }

    def shows(self, link):
        routers, ends = self.network.routers, [*self.ends(link)]
        is_plain = not (self.network.mute[ends] | self.network.nameless[ends]).any()
        is_told = len(self.between(ends)) == 1 or all(routers["source"][ends] == Source.INGRESS)
        return is_plain and is_told

    def ends(self, link):
        return {*self.edges["far"][self.edges["link"] == link].tolist()}

    def between(self, routers):
        ends = (np.isin(self.edges[it], [*routers]) for it in ("near", "far"))
        return {*self.edges["link"][np.logical_and(*ends) & self.edges["up"]].tolist()}

    def meant(self, link):
        """The true links that an event's may be. An address of a link's own tells which."""
        routers = {self.network.router_of(parse(it)) for it in (link.near, link.far)}
        found = self.between(routers - {None})
        interface = self.network.forwarder.locate(parse(link.far))[1]
        return found & {*self.edges["link"][self.edges["ingress"] == interface].tolist()} or found

    def can_be_shown(self, link, now, last):
        """Whether a probe is answered right across it, and could have crossed no other. Its
        address must be in the `last` map, or be the other end of one that answered in the round."""
        ends, seen = self.ends(link), last.index.addresses.seen

        def id(address):
            return last.address_ids(np.array([address], "S16"))[0]

        own = self.edges[self.edges["link"] == link][["ingress", "egress"]].tolist()
        mates = [now.address(a) for a, b in own if (it := id(now.address(b))) >= 0 and seen[it]]
        answering = (a for it in ends if now.routers["echoes"][it] for a in now.addresses_of(it))
        addresses = [each for each in answering if each in mates or id(each) >= 0]
        return self.is_routed_across(link, now, addresses) and len(self.between(ends)) == 1

    def is_routed_across(self, link, now, addresses):
        flows = product(range(len(now.vantages)), addresses, range(4))
        paths = (now.path(vantage, address, flow, flow) for vantage, address, flow in flows)
        return any(it and self.edges["link"][it[-1].edge] == link for it in paths)

    def why_untold(self, link, now):
        """By all its routers' addresses, known or not."""
        if len(self.between(ends := self.ends(link))) > 1:
            return "in a bundle"
        reached = [it for it in ends if self.is_routed_across(link, now, now.addresses_of(it))]
        if not reached:
            return "nothing is routed across"
        return "unknown address" if now.routers["echoes"][reached].any() else "ignores probes"


def changed(network, changes):
    after = Patched(network)
    for change in changes:
        after.apply(after.patch_for(change))
    return after.network


def draw_change(truth, now, random, taken):
    """Its name, and its changes with those that undo them. It cuts nothing off."""
    network, edges = truth.network, truth.edges
    used, ends = sorted(truth.used(now)), [it[-1].router for it in truth.paths(now)]
    for _ in range(100):
        name, link = random.choice(["fail", "fail", "metric", "kill", "drain"]), random.choice(used)
        router = random.choice(sorted(truth.ends(link)))
        is_own = edges["near"] == router if name in ("kill", "drain") else edges["link"] == link
        own, domains = edges[is_own & edges["up"]], network.routers["domain"]
        if name in ("metric", "drain"):
            own = own[domains[own["near"]] == domains[own["far"]]]
        costs = dict(zip(own["link"].tolist(), own["cost"].tolist(), strict=True))
        if name in ("fail", "kill"):
            do, undo = ([Change(it, n) for n in costs] for it in (Kind.LINK_DOWN, Kind.LINK_UP))
        else:
            more = DRAINED if name == "drain" else random.choice((1, 5, DRAINED))
            do = [Change(Kind.METRIC, n, cost=cost + more) for n, cost in costs.items()]
            undo = [Change(Kind.METRIC, n, cost=cost) for n, cost in costs.items()]
        is_whole = [it[-1].router for it in truth.paths(changed(now, do))] == ends
        if costs and taken.isdisjoint(costs) and is_whole:
            return name, do, undo, {*costs} & {*used}
    return None


def score(truth, watch, made, events):
    """Each is a word, and what it is about."""
    now, kinds = watch.routers.network, ("link_down", "router_down")
    down = {*truth.edges["link"][truth.edges["up"] & ~now.edges["up"]].tolist()}
    standing = [it for it in watch.log.open.values() if it.kind in kinds]
    for name, do, undo, used in made:
        if name in ("fail", "kill") and used:
            own = {each.subject for each in do}
            for word, field in ("named", "links"), ("alternative", "alternatives"):
                found = [e for e in standing for it in getattr(e, field) if own & truth.meant(it)]
                if found:
                    yield word, name
                    yield f"{name} as {found[0].kind}", name
                    break
            else:
                is_masked = used.isdisjoint(truth.used(changed(now, undo)))  # by the other change
                yield (
                    "masked" if is_masked else "missed",
                    f"{name} {[truth.ends(it) for it in used]}",
                )
    is_real = (now.routers["quirks"] & Quirk.CONNECTED).all()
    for event in events:
        meant = truth.meant(event.links[0]) if event.links else set()
        about = f"{event.kind} {[truth.ends(it) for it in meant]} at {event.confirmed:.0f}"
        if event.kind == "router_down":
            links = now.edges[now.edges["near"] == now.router_of(parse(event.far))]
            yield "false" if links["up"].any() else "dead", about
        elif event.kind == "link_unused":
            is_open = watch.log.open.get(event.subject) == event
            yield "false" if is_open and meant and meant <= down else "unused", about
        elif event.kind == "link_down" and not any(truth.meant(it) & down for it in event.links):
            is_shown = all(
                truth.can_be_shown(it, now, watch._charts[-1].baseline.map) for it in meant
            )
            is_false = is_shown or (is_real and not event.may_be_idle)
            yield "false" if is_false else "untold", about
            if meant and not is_false:
                yield truth.why_untold(min(meant), now), about


def play(make, seed, directory, episodes):
    random = Random(seed)
    network = make(random)
    network.edges["redundant"] = network.edges["link"] >= 0
    network.routers["quirks"] |= np.uint16(Quirk.CONNECTED * (seed % 2))
    network = dataclasses.replace(network, failures=network.failures[:0])
    watch = Watch(network, network.job(), simulate(network, network.job(), directory).map_dir)
    truth = Truth(network)
    for _ in range(episodes):
        made, known, taken = [], len(watch.events), set()
        for _ in range(random.choice((1, 1, 2))):
            watch.run(random.choice((0, 5, 30, 60)) if made else random.uniform(15, 30))
            if change := draw_change(truth, watch.routers.network, random, taken):
                made.append(change)
                taken |= {watch.change(each).subject for each in change[1]}
                yield "changes", change[0]
        watch.run(NAMED_S)
        what = [(name, [truth.ends(it.subject) for it in do]) for name, do, _, _ in made]
        for word, about in score(truth, watch, made, watch.events[known:]):
            yield word, f"{about} after {what} by {watch.world.now:.0f}"
        for _, _, undo, _ in made:
            for change in undo:
                watch.change(change)
        for _ in range(CLOSED_S // 10):
            watch.run(10)
            if not (left := [it for it in watch.log.open.values() if it.kind in OF_LINKS]):
                break
        else:
            yield "unclosed", f"{[it.subject for it in left]} after {what}"
            return


@pytest.mark.parametrize("seed", range(2))
def test_failures_are_named_and_working_links_are_not(seed, tmp_path):
    found = list(play(drawn, seed, tmp_path, episodes=6))
    assert not [each for each in found if each[0] in FAULTS]
    assert "named" in dict(found)


def test_a_member_of_a_bundle_stays_down_though_the_other_has_passed_for_idle(tmp_path):
    assert not [each for each in play(drawn, 7003, tmp_path, episodes=1) if each[0] in FAULTS]


if __name__ == "__main__":
    for seed in range(int(sys.argv[2]), int(sys.argv[3]) + 1):
        with tempfile.TemporaryDirectory() as scratch:
            found = list(
                play({"drawn": drawn, "small": small}[sys.argv[1]], seed, Path(scratch), 15)
            )
        faults = (f"{word}: {about}" for word, about in found if word in FAULTS)
        print(
            f"seed {seed}: {dict(Counter(it for it, _ in found))}", *faults, sep="\n  ", flush=True
        )
