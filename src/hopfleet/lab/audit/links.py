"""Link recall, false links and false gaps."""

from collections import defaultdict
from collections.abc import Sequence
from functools import reduce

import numpy as np

from hopfleet.lab.audit.published import ANONYMOUS, Published
from hopfleet.lab.audit.score import MAX_EXAMPLES, Examples, Links, Ratio
from hopfleet.lab.emulator.network import Network
from hopfleet.lab.emulator.tables import Hashed, Source, Table, Tier
from hopfleet.lab.emulator.truth import Flows, link_keys, visible_links

# A few traces in which each of the given pairs of addresses answered so many hops apart.
_WITNESSES = """
    WITH suspects AS (SELECT unnest($1) AS near, unnest($2) AS far, unnest($3) AS gap),
    involved AS (
        SELECT * FROM hops
        WHERE responder IN (SELECT near FROM suspects UNION SELECT far FROM suspects)
    )
    SELECT near, far, gap, a.vantage, a.target FROM involved a
    JOIN involved b USING (vantage, target, flow)
    JOIN suspects ON a.responder = near AND b.responder = far
        AND b.hop_limit = a.hop_limit + gap + 1
    QUALIFY row_number() OVER (PARTITION BY near, far, gap ORDER BY a.vantage, a.target) <= 5
"""


def audit_links(map_: Published, states: Sequence[Flows], examples: Examples) -> Links:
    """Only a link that was visible in all of the round's `states` can be missed."""
    network = states[0].network
    joined = _adjacency(network)
    answered = {address for (address,) in map_.rows("SELECT DISTINCT responder FROM hops")}
    links = list(map_.rows("SELECT DISTINCT near, far, gap FROM links ORDER BY ALL"))
    held, suspects = [], []
    for near, far, gap in links:
        ends = map_.router(near), map_.router(far)
        if ANONYMOUS in ends:
            continue
        reached = joined[ends[0]]
        for _ in range(gap):
            reached = {after for r in reached if network.mute[r] for after in joined[r]}
        if ends[1] not in reached:
            suspects.append((near, far, gap))
        elif gap == 0 and far in answered:
            held.append((ends[0], map_.interface(far)))

    excused = _behind_per_packet(map_, states, suspects)
    false = [suspect for suspect in suspects if suspect not in excused]
    for near, far, gap in false:
        routers = f"routers {map_.router(near)} and {map_.router(far)}"
        why = f"no {gap} silent routers join {routers}" if gap else f"no link joins {routers}"
        examples.add("false gaps" if gap else "false links", f"{near} > {far}: {why}")

    visible = reduce(np.intersect1d, (visible_links(state.network) for state in states))
    found = link_keys(*np.array(held, np.int64).reshape(-1, 2).T)
    missed = np.setdiff1d(visible, found)
    _explain_missed(map_, missed, found, examples)
    return Links(
        recall=Ratio.of(len(visible) - len(missed), len(visible)),
        published=len(links),
        false=sum(gap == 0 for _, _, gap in false),
        false_per_packet=len(excused),
        false_gaps=sum(gap > 0 for _, _, gap in false),
    )


def _adjacency(network: Network) -> dict[int, set[int]]:
    joined = defaultdict(set)
    edges = network.edges[network.edges["up"] & (network.edges["near"] >= 0)]
    for near, far in edges[["near", "far"]].tolist():
        joined[near].add(far)
    return joined


def _behind_per_packet(
    map_: Published, states: Sequence[Flows], suspects: list[tuple[str, str, int]]
) -> set[tuple[str, str, int]]:
    """The false links that were seen only in traces through a per-packet balancer."""
    if not suspects:
        return set()
    excused: dict[tuple[str, str, int], bool] = {}
    for near, far, gap, vantage, target in map_.rows(
        _WITNESSES, *map(list, zip(*suspects, strict=True))
    ):
        if (prefix := map_.prefix(target)) >= 0 and excused.get((near, far, gap), True):
            excused[near, far, gap] = any(
                state.balanced(state.layers(map_.vantages[vantage], prefix), Hashed.PACKET)
                for state in states
            )
    return {suspect for suspect, is_excused in excused.items() if is_excused}


def _explain_missed(map_: Published, missed: Table, found: Table, examples: Examples) -> None:
    network = map_.network
    near, interface = missed >> 32, missed & 0xFFFFFFFF
    far = network.owners[interface]
    pairs = link_keys(found >> 32, network.owners[found & 0xFFFFFFFF])
    domains = network.routers["domain"]
    causes = {
        "one of the far router's egress addresses": network.routers["source"][far]
        > Source.LOOPBACK,
        "parallel to a link that was found": np.isin(link_keys(near, far), pairs),
        "the way back in a loop, or the reverse of a found link": np.isin(
            link_keys(far, near), pairs
        ),
        "between two ASes": domains[near] != domains[far],
        **{
            f"inside a {tier.name.lower()} AS": network.domains["tier"][domains[far]] == tier
            for tier in Tier
        },
    }
    cause = np.argmax(list(causes.values()), axis=0)
    for n, name in enumerate(causes):
        if count := np.count_nonzero(cause == n):
            examples.add("missed links by cause", f"{count:,}: {name}")
    for n in np.random.default_rng(0).permutation(len(missed))[:MAX_EXAMPLES]:
        link = f"router {near[n]} > {map_.describe(interface[n])}"
        examples.add("missed links", f"{link}: {list(causes)[cause[n]]}")
