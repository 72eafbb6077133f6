"""The paths of a link's event, beside those that the next map shows to have changed."""

from itertools import product

import numpy as np
import pytest
from msgspec.structs import replace

from hopfleet.events.touching import touched_pairs, with_events
from hopfleet.lab.emulator import SIZES, Change, Kind
from hopfleet.lab.emulator.profiles import Profile
from hopfleet.lab.simulator import simulate
from hopfleet.lab.simulator.watch import Watch
from hopfleet.maps.changes.pairs import Comparison
from hopfleet.maps.explain import detailed_route
from hopfleet.maps.reader import Map


def compare(network, old, link, directory):
    """Its events, and the pairs that they warn of and that `diff` calls changed."""
    (watch := Watch(network, network.job(), old.directory)).change(Change(Kind.LINK_DOWN, link))
    events = [each for each in watch.run(70) if each.links]
    new = Map(simulate(network.without_link(link), network.job(), directory, old.directory).map_dir)
    pairs = [*product(range(len(network.vantages)), range(len(network.prefixes)))]
    verdicts = Comparison(old, new).judge(*np.array(pairs).T)
    changes = [each for some in verdicts for each in some.changes()]
    names = [(network.vantage_name(v), network.prefix_text(p)) for v, p in pairs]
    changed = {it for it, how in zip(names, changes, strict=True) if {"path", "branch"} & {*how}}
    late = [replace(each, confirmed=old.manifest.finished) for each in events]
    warned = {it for it in names if with_events(old, detailed_route(old, *it), late).events}
    return events, warned, changed


def test_an_event_has_the_paths_of_both_directions(tmp_path):
    """Its link is the busiest, and one of its routers answers from its egress."""
    shape = SIZES["small"].changed(["prefixes=300", "agents=6"])
    network = Profile.named("plain", shape, ()).network(1)
    old = Map(simulate(network, network.job(), tmp_path / "old").map_dir)
    (event,), warned, changed = compare(network, old, network.busiest_links(1)[0], tmp_path / "new")
    assert len(changed) > 300 and event.paths == pytest.approx(len(changed), rel=0.1)
    assert len(warned ^ changed) < 0.1 * len(changed)
    assert {(it.vantage, it.prefix) for it in touched_pairs(old, event, 20)} <= warned
