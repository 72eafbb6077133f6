"""The replay in bench/aliases.py gives `Identities` what the keeper would."""

from bench.aliases import replay
from hopfleet.aliases.identities import Identities
from hopfleet.lab.emulator import SIZES, Network, generate
from hopfleet.lab.emulator.network import Hop


def test_links_cross_silent_hops(monkeypatch):
    network, steps = generate(SIZES["small"], 1), []
    a, b, c = map(network.address, range(3))
    path = [Hop(n, address, 0, 0.0) for n, address in enumerate([None, a, b, None, None, c, None])]
    monkeypatch.setattr(Network, "path", lambda *_: path)
    monkeypatch.setattr(Identities, "add_step", lambda _, *step: steps.append(step))
    monkeypatch.setattr("gc.disable", lambda: None)
    replay(network, traces=2, seed=1)
    assert steps == [(a, b, 0), (b, c, 2)]
