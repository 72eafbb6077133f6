"""How hard a network is, measured on the network itself."""

from itertools import pairwise

import numpy as np

from hopfleet.core.probes import MAX_HOP_LIMIT
from hopfleet.lab.emulator.internet import HUB_INTERFACES
from hopfleet.lab.emulator.network import Network
from hopfleet.lab.emulator.tables import (
    Fate,
    Fragments,
    Hashed,
    PortReply,
    Relation,
    Source,
    Table,
    Tier,
)
from hopfleet.lab.emulator.truth import END, Flows, visible_links
from hopfleet.packets.wire import UDP

SAMPLED_PAIRS = 2000

Figures = dict[str, float]  # an int is a count; a float is a share, unless its name has a unit


def measure(network: Network) -> dict[str, Figures]:
    return {
        "size": {
            "agents": len(network.vantages),
            "prefixes": len(network.prefixes),
            "routers": len(network.routers),
            "inventory": int(network.routers["inventory"].sum()),
        },
        "routing": _routing(network),
        "paths": _paths(network),
        "core": _core(network),
        "prefixes": _prefixes(network),
        "balancing": _balancing(network),
        "targets": _targets(network.prefixes["fate"]),
        "routers": _routers(network.routers),
    }


def render(properties: dict[str, Figures]) -> str:
    lines = []
    for topic, figures in properties.items():
        for n, (name, value) in enumerate(figures.items()):
            unit = name.endswith(("_s", "_hops"))
            shown = (
                f"{value:,}"
                if isinstance(value, int)
                else f"{value:.2f}"
                if unit
                else f"{value:.1%}"
            )
            lines.append(f"{'' if n else topic:<11}{name:<30}{shown:>15}")
    return "\n".join(lines)


def _share(flags: Table | list[bool]) -> float:
    return float(np.mean(flags)) if len(flags) else 0.0


def _routing(network: Network) -> Figures:
    tiers = np.bincount(network.domains["tier"], minlength=len(Tier)).tolist()
    edges = network.edges[network.edges["link"] >= 0]
    on_lan = np.bincount(edges["ingress"])[edges["ingress"]] > 1
    return {
        "tier1_ases": tiers[Tier.CORE],
        "transit_ases": tiers[Tier.TRANSIT],
        "origin_ases": tiers[Tier.ORIGIN],
        "peerings": int((network.neighbours["relation"] == Relation.PEER).sum()) // 2,
        "shared_lan_interfaces": len(np.unique(edges["ingress"][on_lan])),
        "routing_classes": len(np.unique(network.prefixes["route"])),
    }


def _paths(network: Network) -> Figures:
    hops = float(np.mean([len(path) for path in network.sample_paths]))
    visible = visible_links(network)
    return {
        "mean_hops": hops,
        "naive_probes": round(hops * len(network.vantages) * len(network.prefixes)),
        "longest_delay_s": max(path[-1].delay_s for path in network.sample_paths),
        "visible_links": len(visible),
        "found_by_one_trace_a_prefix": _share(np.isin(visible, _one_trace_each(network))),
    }


def _one_trace_each(network: Network) -> Table:
    rng = np.random.default_rng(network.seed)
    vantages = rng.integers(0, len(network.vantages), len(network.prefixes)).tolist()
    found: set[int] = set()
    for prefix, vantage in enumerate(vantages):
        trail: list[tuple[int, int, int, float]] = []
        target = network.target(prefix)
        network.forwarder.walk(vantage, target, UDP, prefix, prefix, MAX_HOP_LIMIT, prefix, trail)
        found.update([near[0] << 32 | far[1] for near, far in pairwise(trail)])
    return np.fromiter(found, np.int64)


def _core(network: Network) -> Figures:
    interfaces = network.routers["interfaces"][network.core]
    return {
        "routers": len(interfaces),
        "with_40_interfaces": int((interfaces >= HUB_INTERFACES).sum()),
        "paths_through_hottest": float((network.router_loads() * network.core).max()),
    }


def _prefixes(network: Network) -> Figures:
    routes = network.routes[network.prefixes["route"]]
    origins, count = routes["domain"], len(network.domains)
    bought = network.neighbours[network.neighbours["relation"] == Relation.PROVIDER]
    sizes = np.bincount(origins, minlength=count)
    multihomed = (np.bincount(bought["domain"], minlength=count) > 1) & (sizes > 0)
    engineering = np.isin(np.arange(count), network.routes["domain"][network.routes["engineered"]])
    runs = np.bincount(origins[np.diff(origins, prepend=-1) != 0], minlength=count)
    return {
        "behind_largest_origin": float(sizes.max() / len(origins)),
        "behind_largest_last_hop": float(
            np.bincount(network.prefixes["router"]).max() / len(origins)
        ),
        "floor_s": network.floor_s,
        "origins_in_several_blocks": _share(runs[sizes > 0] > 1),
        "multihomed_that_engineer": _share(engineering[multihomed]),
        "their_prefixes_engineered": _share(routes["engineered"][engineering[origins]]),
    }


def _balancing(network: Network) -> Figures:
    flows, rng = Flows(network), np.random.default_rng(network.seed)
    pairs = rng.integers(0, (len(network.vantages), len(network.prefixes)), (SAMPLED_PAIRS, 2))
    graphs = [flows.layers(vantage, prefix) for vantage, prefix in pairs.tolist()]
    lengths = [sum(any(s.onward == END for s in layer) for layer in graph) for graph in graphs]
    fans = (
        np.unique([step.edge for step in layer], return_counts=True)[1].max()
        for graph in graphs
        for layer in graph
        if len(layer) > 1
    )
    hashed = network.routers["hashed"]
    return {
        "paths_balanced": _share([flows.balanced(graph) for graph in graphs]),
        "paths_of_uneven_length": _share([count > 1 for count in lengths]),
        "widest_balancer": int(max(fans, default=1)),
        "hash_field_sets": len(np.unique(hashed)),
        "per_destination": _share(hashed <= Hashed.SOURCE),
        "per_packet": _share(hashed == Hashed.PACKET),
    }


def _targets(fates: Table) -> Figures:
    return {
        "answering": _share(fates == Fate.ANSWERS),
        "unreachable": _share(~np.isin(fates, (Fate.ANSWERS, Fate.LOOP, Fate.DARK))),
        "unreachable_and_late": _share(fates == Fate.LATE_UNREACHABLE),
        "looping": _share(fates == Fate.LOOP),
    }


def _routers(routers: Table) -> Figures:
    counter = routers["fragments"] == Fragments.SHARED_COUNTER
    common = routers["port_reply"] == PortReply.COMMON
    return {
        "rate": round(float(np.median(routers["rate"]))),
        "burst": int(np.median(routers["burst"])),
        "silent": _share(routers["silent"]),
        "from_ingress": _share(routers["source"] == Source.INGRESS),
        "shared_fragment_counter": _share(counter),
        "common_source": _share(common),
        "no_alias_signal": _share(~counter & ~common),
    }
