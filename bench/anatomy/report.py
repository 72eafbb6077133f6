"""What the recorder saw, as JSON and as text."""

import math
import resource
import time
from collections import Counter, defaultdict

from bench.anatomy.recorder import BIN_S

HUBS = 5  # the hottest core routers, whose mean is steadier than the hottest alone
ASIDES = ("proofs", "outage checks", "meanings")  # which start no phase of their own


def critical_path(chain, end_s, asns):
    """Its seconds by step and cause, and its phases in order."""
    waits = []
    while chain:
        waits.append(chain)
        chain = chain.before
    by_step, phases, at = defaultdict(Counter), [], 0.0
    for wait in reversed(waits):
        total = wait.ended - max(wait.began, at)
        took_s = min(wait.took_s, total)
        causes = {"polling": max(wait.began - at, 0), wait.how: took_s, "calendar": total - took_s}
        queued = Counter(wait.queued)
        for kind, seconds in queued.items():
            causes[kind] = seconds * min((total - took_s) / max(queued.total(), 1e-9), 1)
            causes["calendar"] -= causes[kind]
        by_step[wait.step].update(causes)
        if not phases or wait.step not in (phases[-1]["step"], *ASIDES):
            phases.append({"step": wait.step, "began": at, "causes": Counter(), "asns": Counter()})
        phases[-1]["ended"] = at = wait.ended
        phases[-1]["causes"].update(causes)
        phases[-1]["asns"][int(asns[wait.prefix]) if 0 <= wait.prefix < len(asns) else 0] += 1
    by_step["end"]["last checks"] = end_s - at
    return {"waits": len(waits), "steps": by_step, "phases": phases}


def summarise(recorder, network, job, behind):
    by_router, errors, timeline = defaultdict(Counter), Counter(), defaultdict(dict)
    for (router, step), count in recorder.replies.items():
        by_router[router][step] = count
        errors[step] += count
    for (at, step), count in recorder.timeline.items():
        timeline[at][step] = count
    hottest = sorted(by_router, key=lambda router: -by_router[router].total())
    hubs = [router for router in hottest if network.core[router]][:HUBS]
    at_hubs = sum((by_router[router] for router in hubs), Counter())
    chain = max(filter(None, recorder.chains()), key=lambda wait: wait.ended, default=None)
    return {
        "finished": not recorder.fleet.unfinished,
        "round_s": recorder.world.now,
        "hottest_s": recorder.fleet.shards[0].holder.shard.prober.gauges.hottest_s,
        "prefixes": len(job.targets),
        "cpu_s": time.process_time(),
        "rss_mb": resource.getrusage(resource.RUSAGE_SELF).ru_maxrss / 1024,
        "probes": recorder.probes,
        "errors": errors,
        "waited": recorder.queues.waited,
        "floor_s": network.floor_s / job.settings.share,
        "core": by_router[hubs[0]] if hubs else {},
        "hubs": {step: count / len(hubs) for step, count in at_hubs.items()},
        "last_hop": by_router[recorder.last_hop],
        "behind": behind,
        "hottest": [
            (int(network.prefixes_behind[router]), bool(network.core[router]), by_router[router])
            for router in hottest[:5]
        ],
        "critical": critical_path(chain, recorder.world.now, job.targets.asn),
        "timeline": [(at, steps, recorder.at_last_hop[at]) for at, steps in timeline.items()],
    }


def show(run):
    print(
        f"{run['round_s']:.0f} s{'' if run['finished'] else ' so far'} "
        f"(floor {run['floor_s']:.0f} s at this share), "
        f"{sum(run['probes'].values())} probes, {run['prefixes']} prefixes, "
        f"hot load {sum(run['hottest'][0][2].values())}, {run['critical']['waits']} waits, "
        f"cpu {run['cpu_s']:.0f} s, {run['rss_mb']:.0f} MB",
        run.get("audit", ""),
    )
    _show_steps(run)
    _show_critical_path(run)
    for behind, is_core, steps in run["hottest"]:
        kind = "core router" if is_core else f"router with {behind} prefixes"
        print(f"{sum(steps.values())} replies from a {kind}: {_most(steps)}")
    print(f"the calendar puts the hottest router's load at {run['hottest_s']:.0f} s")
    _show_timeline(run)


def _most(amounts, count=4):
    return ", ".join(f"{name} {n:.0f}" for name, n in Counter(amounts).most_common(count))


def _show_steps(run):
    seconds = {step: sum(causes.values()) for step, causes in run["critical"]["steps"].items()}
    columns = {name: run[name] for name in ("probes", "errors", "core", "hubs", "last_hop")}
    columns["path_s"] = seconds
    print(
        f"core: the hottest core router; hubs: the mean of the hottest {HUBS}; "
        f"last_hop: one with {run['behind']} of the prefixes"
    )
    print(f"{'step':20}", *(f"{name:>9}" for name in columns))
    for step in sorted({*run["probes"], *seconds}, key=lambda step: -run["probes"].get(step, 0)):
        print(f"{step:20}", *(f"{column.get(step, 0):9.0f}" for column in columns.values()))
    print(f"{'all':20}", *(f"{sum(column.values()):9.0f}" for column in columns.values()))


def _show_critical_path(run):
    path = run["critical"]
    print("critical path:", _most(sum(map(Counter, path["steps"].values()), Counter()), 14))
    print("all probes waited at:", _most(run["waited"], 10))
    for phase in path["phases"]:
        if phase["ended"] - phase["began"] > run["round_s"] / 80:
            asns = Counter(phase["asns"])
            print(
                f"  {phase['began']:6.0f}-{phase['ended']:<6.0f}{phase['step']:20}"
                f"{asns.total():5} waits, AS{max(asns, key=asns.get)}: {_most(phase['causes'])}"
            )


def _show_timeline(run):
    bins = max(math.ceil(run["round_s"] / BIN_S / 16), 1)
    probes, replies, row_s = defaultdict(Counter), Counter(), bins * BIN_S
    for at, steps, at_last_hop in run["timeline"]:
        probes[at // bins].update(steps)
        replies[at // bins] += at_last_hop
    for row, steps in sorted(probes.items()):
        ends = max((n for at, n in run["ends"] if at <= (row + 1) * row_s + 1), default=0)
        print(
            f"  {row * row_s:5} s {steps.total() / row_s:7.0f} probes/s, "
            f"last hop {replies[row] / row_s:4.1f}/s, {ends} ends: {_most(steps, 3)}"
        )
