"""What the round asked of the routers."""

import numpy as np

from hopfleet.lab.audit.score import Examples, Load, Ratio
from hopfleet.lab.emulator import Counters, Network
from hopfleet.lab.emulator.course import CHANGE_S
from hopfleet.lab.emulator.tables import Table

KNOWN_AFTER_S = 3.0  # a lease term: a router that has answered so long counts as known


def audit_load(
    network: Network,
    counters: Counters,
    listed: Table,
    known: Table,
    first_round: bool,
    examples: Examples,
) -> Load:
    """`listed` marks the routers of the fleet's inventory, and `known` those it began with."""
    routers, shape, tallies = network.routers, network.shape, counters.tallies
    rate = np.where(listed, routers["rate"], np.float32(shape.rate))  # as configured
    burst = np.where(listed, routers["burst"], shape.burst)
    tighter = (routers["rate"] < rate) | (routers["burst"] < burst)
    tighter |= (routers["unreachable_rate"] > 0) & (routers["unreachable_rate"] < rate)

    asked = tallies["router"]
    tight = tighter[asked]
    excused = (tallies["drops"] - tallies["later_drops"]) * (tight & first_round)
    overruns = tallies[(tallies["peak"] > rate[asked]) | (tallies["drops"] > excused)]
    is_at_change = np.array([_is_diverted(t, rate[t["router"]], counters) for t in overruns], bool)
    diverted, overruns = overruns[is_at_change], overruns[~is_at_change]
    start_s = tallies["first_request_s"].min(initial=np.inf)
    for router, requests, drops, peak, first_s, from_s, to_s, _ in overruns.tolist():
        examples.add(
            "overruns",
            f"router {router} ({routers['interfaces'][router]} interfaces"
            f"{', listed' * bool(listed[router])}"
            f"{', tighter than configured' * bool(tighter[router])}), first asked at "
            f"{first_s - start_s:.2f} s, overrun from {from_s - start_s:.2f} s to "
            f"{to_s - start_s:.2f} s: peak {peak}, {drops} of {requests} requests dropped",
        )
    flooded = counters.echoes[counters.echoes["peak"] > rate[counters.echoes["router"]]]
    for router, peak in flooded[["router", "peak"]].tolist():
        examples.add("Echo Requests", f"router {router} got {peak} in a second")

    familiar = overruns["last_overrun_s"] > overruns["first_request_s"] + KNOWN_AFTER_S
    within_rate = overruns["peak"] <= rate[overruns["router"]]
    return Load(
        overruns=len(overruns),
        overruns_known=int((known[overruns["router"]] | familiar).sum()),
        overruns_listed=int(listed[overruns["router"]].sum()),
        overruns_tight=int((tighter[overruns["router"]] & within_rate).sum()),
        overruns_at_changes=len(diverted),
        drops_at_changes=int(diverted["drops"].sum()),
        drops=int(tallies["drops"].sum()),
        learning_drops=int(excused.sum()),
        tight_drops=Ratio.of(tallies["drops"][tight].sum(), tallies["requests"][tight].sum()),
        echo_overruns=len(flooded),
        probes=counters.probes,
        hottest_requests=int(tallies["requests"].max(initial=0)),
        hot_load=int((tallies["requests"] - network.prefixes_behind[asked]).max(initial=0)),
        highest_peak=float((tallies["peak"] / rate[asked]).max(initial=0)),
        void=counters.void,
        lag_s=counters.lag_s,
        overflows=counters.overflows,
        changes=len(counters.changes),
    )


def _is_diverted(tally: Table, rate: float, counters: Counters) -> bool:
    """Whether probes that a change had just diverted explain all of a router's overruns."""
    router = tally["router"]
    arrivals_s = counters.diverted["at_s"][counters.diverted["router"] == router]
    others_s = counters.overrun_times["at_s"][counters.overrun_times["router"] == router]
    overruns_s = np.array([tally["first_overrun_s"], tally["last_overrun_s"], *others_s])

    def follows(causes_s: Table) -> Table:
        """By overrun and cause."""
        after_s = overruns_s[:, None] - causes_s
        return np.asarray((after_s >= 0) & (after_s <= CHANGE_S))

    # Each diverted probe takes one token, and adds one to a second's count.
    excess, blamed = max(tally["drops"], tally["peak"] - rate), follows(arrivals_s)
    is_explained = follows(np.array(counters.changed_at_s)).any(axis=1) & blamed.any(axis=1)
    return bool(is_explained.all() and excess <= blamed.any(axis=0).sum())
