"""Link recall, false links and false gaps."""

from collections.abc import Collection

import numpy as np

from hopfleet.lab.audit.false_links import LinkJudge
from hopfleet.lab.audit.history import History
from hopfleet.lab.audit.published import Published
from hopfleet.lab.audit.score import MAX_EXAMPLES, Examples, Links, Ratio
from hopfleet.lab.emulator.network import Network
from hopfleet.lab.emulator.tables import Hashed, Source, Table, Tier
from hopfleet.lab.emulator.truth import link_keys

# A few traces in which each of the given pairs of addresses answered one after the other.
_WITNESSES = """
    WITH pairs AS (SELECT unnest($1) AS near, unnest($2) AS far),
    involved AS (
        SELECT * FROM hops WHERE responder IN (SELECT near FROM pairs UNION SELECT far FROM pairs)
    )
    SELECT near, far, a.vantage, a.target, a.hop_limit FROM involved a
    JOIN involved b USING (vantage, target, flow)
    JOIN pairs ON a.responder = near AND b.responder = far AND b.hop_limit = a.hop_limit + 1
    QUALIFY row_number() OVER (PARTITION BY near, far ORDER BY hash(a.vantage, a.target)) <= 20
"""


def audit_links(
    map_: Published, history: History, examples: Examples, absent: Collection[int] = ()
) -> Links:
    """Only a link that was visible at both the start and the end of the round can be missed."""
    network, judge = map_.network, LinkJudge(map_, history)
    links = list(map_.rows("SELECT DISTINCT near, far, gap FROM links ORDER BY ALL"))
    false, unseen = set(), 0
    for link in links:
        near, far, gap = link
        if why := judge.objection(link):
            false.add(link)
            named = f"{near} > {far} (routers {map_.router(near)} and {map_.router(far)})"
            examples.add("false gaps" if gap else "false links", f"{named}: {why}")
        elif not judge.was_seen(link):
            unseen += 1
            examples.add("unseen links", f"{near} > {'* > ' * gap}{far}")

    query = "SELECT DISTINCT near, far, gap FROM doubtful_links"
    doubtful = list(map_.rows(query)) if map_.has_doubts else []
    held = [link[:2] for link in links if link[2] == 0 and link not in false]
    answered = {address for (address,) in map_.rows("SELECT DISTINCT responder FROM hops")}
    ends = {(map_.router(near), map_.interface(far)) for near, far in held if far in answered}
    real_doubts = [  # most repeat a held link, and witnesses are dear
        (near, far)
        for near, far, gap in doubtful
        if gap == 0
        and (map_.router(near), map_.interface(far)) not in ends
        and judge.is_wired((near, far, gap))
    ]
    excused = _behind_per_packet(map_, history, real_doubts)
    ends |= {(map_.router(near), map_.interface(far)) for near, far in excused if far in answered}
    found = link_keys(*np.array([end for end in ends if min(end) >= 0], np.int64).reshape(-1, 2).T)

    visible = history.lasting_links(absent)
    by_address = _recall(visible, found)
    if network.real_graphs:
        visible, found = _pool_egresses(network, visible), _pool_egresses(network, found)
    _explain_missed(map_, np.setdiff1d(visible, found), found, examples)
    return Links(
        recall=_recall(visible, found),
        recall_by_address=by_address,
        published=len(links),
        doubtful=len(doubtful),
        false=sum(gap == 0 for _, _, gap in false),
        false_gaps=sum(gap > 0 for _, _, gap in false),
        unseen=unseen,
    )


def _recall(visible: Table, found: Table) -> Ratio:
    return Ratio.of(np.isin(visible, found).sum(), len(visible))


def _pool_egresses(network: Network, links: Table) -> Table:
    """Count a router that answers from its egress once for each upstream router."""
    interface = links & 0xFFFFFFFF
    far = network.routers[network.owners[interface]]
    pooled = np.where(far["source"] > Source.LOOPBACK, far["first_interface"], interface)
    return np.unique(link_keys(links >> 32, pooled))


def _behind_per_packet(
    map_: Published, history: History, pairs: list[tuple[str, str]]
) -> set[tuple[str, str]]:
    """Those that were seen in a trace which had passed a per-packet balancer."""
    behind: set[tuple[str, str]] = set()
    witnesses = map_.rows(_WITNESSES, *map(list, zip(*pairs, strict=True))) if pairs else ()
    for near, far, vantage, target, hop in witnesses:
        if (near, far) in behind or (prefix := map_.prefix(target)) < 0:
            continue
        if any(
            state.balanced(state.layers(map_.vantages[vantage], prefix)[:hop], Hashed.PACKET)
            for state in history.states(map_.vantages[vantage], prefix)
        ):
            behind.add((near, far))
    return behind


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
