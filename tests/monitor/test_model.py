"""Random changes, amid rounds, pauses and faults: each must give one event, and nothing else any.

`python -m tests.monitor.test_model FIRST LAST` tries a range of seeds, on wide networks.
"""

import sys
import tempfile
from dataclasses import dataclass, field
from pathlib import Path
from random import Random

import pytest

from hopfleet.core.addresses import parse
from hopfleet.lab.emulator import Change, Kind
from hopfleet.lab.emulator.drawing import Drawing
from hopfleet.lab.emulator.tables import Source
from hopfleet.lab.simulator import Incident, Mishap
from tests.monitor.scenes import FOR_GOOD_S, Scene

VANTAGES, PEERS = 4, 3
LASTS_S = 200  # of one monitor's undisturbed work, for each change
STANDBYS = {
    "longer": ("A B", "A X B"),
    "loopback": ("A B", "A X B"),
    "equal": ("A B C", "A X C"),
    "shorter": ("A B C", "A C"),
}


@dataclass(eq=False)
class Subject:
    name: str
    changes: tuple[Change, Change]  # away, and back
    kinds: tuple[str, str]  # of their events
    place: object  # an AS, or a link's near router and far addresses
    log: list[Change] = field(default_factory=list)
    is_settled: bool = True


def draw(random, is_wide):
    """Backbones with three origins each, and two origins with a second provider. A wide network
    has every shape of backbone, an exchange, and routers of which half answer probes."""
    drawing, shapes = Drawing(VANTAGES, seed=random.randrange(999)), [*STANDBYS, "bundle"]
    for n, shape in enumerate(shapes := random.sample(shapes, len(shapes) if is_wide else 3)):

        def own(chain, n=n):
            return " ".join(f"{name}{n}" for name in chain.split())

        drawing.link(f"core {own('A B C D E')}").sites(f"E{n} e# last#", 3, 2)
        drawing.reroute(own("D E"), own("D Y E"), FOR_GOOD_S)
        if shape == "bundle":
            drawing.widen(own("A B"), 4)
        else:
            drawing.reroute(*map(own, STANDBYS[shape]), FOR_GOOD_S)
        if shape == "loopback":
            drawing.set(own("B"), source=Source.LOOPBACK)
    drawing.sites("core P e# last#", 2, 3)
    for n in (first := 3 * len(shapes)), first + 1:
        drawing.reroute(f"P e{n}", f"P Q{n} R{n} S{n} e{n}", FOR_GOOD_S)
    for n in range(PEERS * is_wide):
        drawing.sites(f"core IX M{n} N{n} e# last#", 2, 2)
        drawing.reroute(f"IX M{n} N{n}", f"IX T{n} U{n} N{n}", FOR_GOOD_S)
        drawing.set(f"M{n}", answers_from=f"2001:db8:ee:1:0:a506:450{n}:1")
    for name in drawing.names * is_wide:
        drawing.set(name, echoes=random.random() < 0.5)
    return drawing, shapes


def subjects_of(scene, shapes):
    network, edges = scene.network, scene.network.edges

    def links(shape, ends):
        near, far = scene.drawing.routers(ends)
        for edge in edges[(edges["near"] == near) & (edges["far"] == far)][:3]:
            fars = network.address(edge["ingress"]), network.addresses_of(far)[0]
            kinds = Kind.LINK_DOWN, Kind.LINK_UP
            changes = tuple(Change(kind, int(edge["link"])) for kind in kinds)
            yield Subject(f"{shape} {ends} {edge['link']}", changes, kinds, (near, fars))

    for n in range(PEERS * ("IX" in scene.drawing.names)):
        yield from links("exchange", f"IX M{n}")
    for n, shape in enumerate(shapes):
        yield from (*links(shape, f"A{n} B{n}"), *links(shape, f"D{n} E{n}"))
        kinds = Kind.UNREACHABLE, Kind.REACHABLE
        changes = tuple(Change(kind, 3 * n) for kind in kinds)
        yield Subject(f"origin {3 * n}", changes, kinds, network.routes["asn"].item(3 * n))
    for n in 3 * len(shapes), 3 * len(shapes) + 1:
        changes, asn = (scene.fail(f"P e{n}"), scene.mend(f"P e{n}")), network.routes["asn"].item(n)
        yield Subject(f"route {n}", changes, ("rerouted", "rerouted"), asn)


def disturb(watch, random, directory):
    """Return whether the monitor's work was interrupted."""
    match random.choice(["round", "round", "failover", "pause", "agent"]):
        case "round" if not watch.has_round:
            watch.begin_round(directory / f"{watch.world.now:.0f}")
        case "failover":
            watch.stage._strike(Incident(0, Mishap.CRASH, "shard"))
        case "pause":
            watch.is_paused = True
            watch.run(random.uniform(10, 120))
            watch.is_paused = False
        case _:
            watch.stage._strike(Incident(0, Mishap.CRASH, "agent", random.randrange(2), 400))
            return False
    return True


def make_changes(watch, subjects, random, left, is_interrupted, at_once=1):
    """`is_interrupted` may disturb the monitor, and tells whether its work has begun anew."""
    calm_since = 0.0
    while left or not all(each.is_settled for each in subjects) or watch.has_round:
        had_round = watch.has_round
        watch.run(random.uniform(1, 20))
        is_due = left and random.random() < 0.05
        if had_round != watch.has_round or is_interrupted(is_due):
            calm_since = watch.world.now
        for each in subjects:
            if each.log and watch.world.now > max(each.log[-1].at_s, calm_since) + LASTS_S:
                each.is_settled = True
        for _ in range(at_once):
            if left and (subject := random.choice(subjects)).is_settled and random.random() < 0.4:
                subject.log.append(watch.change(subject.changes[len(subject.log) % 2]))
                subject.is_settled, left = False, left - 1
    watch.run(LASTS_S)


def play(seed, directory, changes, is_wide=False):
    def is_interrupted(is_due):
        return is_due and disturb(watch, random, directory)

    random = Random(seed)
    drawing, shapes = draw(random, is_wide)
    scene = Scene(drawing, directory / "first")
    watch, subjects = scene.watch(seed=seed), list(subjects_of(scene, shapes))
    make_changes(watch, subjects, random, changes, is_interrupted, 5 if is_wide else 1)
    return scene, watch, subjects


def faults(scene, watch, subjects):
    def is_about(event, subject):
        if event.kind not in subject.kinds or isinstance(subject.place, int):
            return event.kind in subject.kinds and event.asn == subject.place
        near, fars = subject.place
        return scene.network.router_of(parse(event.near)) == near and parse(event.far) in fars

    def brief(event):
        what = f"{scene.told([event])[0]} {event.asn or ''} {event.state!r} {event.paths}"
        return f"{what} at {event.first_seen:.0f}-{event.confirmed:.0f} by map {event.map}"

    for subject in subjects:
        events = [each for each in watch.events if is_about(each, subject)]
        told = [(each.kind, bool(each.state)) for each in events]
        wanted = [(subject.kinds[n % 2], n % 2 == 0) for n in range(len(subject.log))]
        if told != wanted or any(
            e.confirmed < c.at_s for e, c in zip(events, subject.log, strict=True)
        ):
            times = [round(each.at_s) for each in subject.log]
            yield f"{subject.name} changed at {times}, and has {[*map(brief, events)]}"
    for event in watch.events:
        if not any(is_about(event, each) for each in subjects):
            yield f"false: {brief(event)}"


@pytest.mark.parametrize("seed", range(3))
def test_each_change_is_one_event(seed, tmp_path):
    assert not list(faults(*play(seed, tmp_path, changes=16)))


if __name__ == "__main__":
    for seed in range(int(sys.argv[1]), int(sys.argv[2]) + 1):
        with tempfile.TemporaryDirectory() as scratch:
            found = list(faults(*play(seed, Path(scratch), changes=100, is_wide=True)))
        print(f"seed {seed}: {len(found)} faults", *found, sep="\n  ", flush=True)
