"""One round of one tool, as a curve of link recall against probes and virtual time."""

import random
import tempfile
from functools import partial
from pathlib import Path

import msgspec
import numpy as np

from bench.baselines.leased import LeasedDoubletree
from bench.baselines.miner import Miner, zeph
from bench.baselines.tools import ark, doubletree, yarrp
from bench.baselines.wire import Tally, Wire
from hopfleet.core.job import Settings
from hopfleet.lab.emulator import evolve
from hopfleet.lab.emulator.truth import visible_links
from hopfleet.lab.simulator import simulate
from hopfleet.shard.shard import Shard, shard_count

TOOLS = {
    "ark": lambda **options: partial(ark, **options),
    "yarrp": lambda **options: partial(yarrp, **options),
    "doubletree": lambda **options: partial(doubletree, **options),
    "diamond-miner": Miner,
}
ZEPH_CYCLES = 3
CORES = 32  # that hopfleet chooses its number of shards for


class Round(msgspec.Struct, kw_only=True):
    """The nth of the `visible` links was found after `found_probes[n]` and at `found_s[n]`."""

    tool: str
    options: dict[str, float] = {}
    seed: int
    warm: bool = False
    rate: float | None = None  # when it was fixed, and not the fastest safe one
    visible: int
    found_probes: list[int]
    found_s: list[float]
    probes: int
    round_s: float
    overruns: int = 0  # routers
    requests: int = 0  # for an error
    drops: int = 0

    @property
    def recall(self):
        return len(self.found_s) / self.visible

    def cost(self, recall):
        """The probes and seconds until that recall, or None if it was never reached."""
        n = int(np.ceil(recall * self.visible - 1e-6)) - 1
        return (self.found_probes[n], self.found_s[n]) if n < len(self.found_s) else None


def at_one_rate(network, name, options, rate=None, **limits):
    """At `rate`, or else at the fastest rates that overrun no router."""
    wire = Wire(network, visible_links(network), [rate] if rate else (), **limits)
    yield _from_wire(wire.run(TOOLS[name](**options)), name, options, rate)


def zeph_cycles(network, options, **limits):
    """Diamond-Miner on a network that changes between cycles. The first cycle is cold."""
    chosen = ()
    for cycle in range(ZEPH_CYCLES):
        miner = Miner(chosen, **options)
        wire = Wire(network, visible_links(network), **limits).run(miner)
        yield _from_wire(wire, f"zeph-{cycle + 1}" if cycle else "diamond-miner", options, None)
        chosen, network = zeph(network, miner.links, random.Random(cycle)), evolve(network)


def _from_wire(wire, name, options, rate):
    rates = [rate] if rate else wire.fastest_safe_rates()
    found = wire.tally.found_after
    return Round(
        tool=name,
        options=options,
        seed=wire.network.seed,
        warm=wire.network.age > 0,
        rate=rate,
        visible=wire.tally.visible,
        found_probes=found,
        found_s=wire.seconds_until(np.array(found), rates).tolist(),
        probes=wire.probes,
        round_s=float(wire.seconds_until(wire.probes, rates)),
        **_load(wire.routers.counters()),
    )


def _load(counters):
    totals = {name: int(counters.tallies[name].sum()) for name in ("requests", "drops")}
    return totals | {"overruns": len(counters.overruns)}


class Timed(Shard):
    """Logs each batch of findings with the time since the round began."""

    def __init__(self, log, *arguments, **options):
        super().__init__(*arguments, **options)
        self._log = log
        self._began = self._now = arguments[4]

    def tick(self, now):
        self._now = now
        super().tick(now)

    def take_findings(self):
        if (batch := super().take_findings()) is not None:
            self._log.append((self._now - self._began, batch))
        return batch


def hopfleet(network):
    """A cold round, and a warm one after the network has changed."""
    with tempfile.TemporaryDirectory() as maps:
        yield _simulated(network, "hopfleet", {}, Path(maps, "1"))
        yield _simulated(evolve(network), "hopfleet", {}, Path(maps, "2"), Path(maps, "1"))


def leased_doubletree(network, options):
    plan = partial(LeasedDoubletree, **options)
    with tempfile.TemporaryDirectory() as maps:
        yield _simulated(network, "leased-doubletree", options, Path(maps, "1"), make_plan=plan)


def _simulated(network, name, options, out_dir, previous=None, **shard_options):
    """A link counts once it is confirmed and in a batch, and every probe of the round counts."""
    job = network.job(settings=Settings(shards=shard_count(network.job(), CORES)))
    log, tally, probes, found_s = [], Tally(network, visible_links(network)), 0, []
    run = simulate(network, job, out_dir, previous, make_shard=partial(Timed, log, **shard_options))
    for at_s, batch in log:
        probes += len(batch.get("hops", ()))
        for link in batch["links"].to_pylist() if "links" in batch else ():
            if not (link["gap"] or link["per_packet"]):
                tally.add(tally.interfaces[link["near"]], tally.interfaces[link["far"]], probes)
        found_s += [at_s] * (len(tally.found_after) - len(found_s))
    print(f"{name}, seed {network.seed}, age {network.age}\n{run.score.render()}\n", flush=True)
    return Round(
        tool=name,
        options=options,
        seed=network.seed,
        warm=previous is not None,
        visible=tally.visible,
        found_probes=tally.found_after,
        found_s=found_s,
        probes=run.counters.probes,
        round_s=run.round_s,
        **_load(run.counters),
    )
