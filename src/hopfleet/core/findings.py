"""What a round saves: results, and the conclusions that planners draw from them.

A shard saves one batch after another, and a conclusion never precedes its results, so the saved
batches are all that a successor or the map builder needs. Rows may repeat.

Paths are held in three parts. A vantage's *approaches* lead back from an interface to hop 1. A
*tree* holds the `onward` steps toward one prefix, whose id it bears, and serves all its `members`.
A *crossing* is the interface where one vantage passes from the first to the second. A tree with a
`base` has crossings for a few vantages only: the others follow their path in the base up to its
first interface that is in the tree. *Heads* and *joins* may take the place of approaches and
crossings.
"""

from enum import IntEnum, IntFlag
from typing import TypeAlias

import pyarrow as pa

Findings: TypeAlias = dict[str, pa.Table]  # by the names in SCHEMAS; empty tables are left out

ADDRESS = pa.binary(16)
NO_PREFIX = 0xFFFFFFFF
RECHECK = "recheck"  # the step of probes that repeat earlier ones


class Purpose(IntEnum):
    MAP = 0
    ALIAS = 1
    SAMPLE = 2  # full traces and repeats that test the paths, and so stay out of them
    LINK = 3  # bears on links, but on no path: as past a target that is a router's own address
    FLUKE = 4  # it was refused near its vantage and sent again, and so bears on nothing


class Ending(IntEnum):
    """How a prefix's trace ended. From NO_REPLY on, it is unfinished."""

    DARK = 0
    REACHED = 1
    UNREACHABLE = 2
    PACKET_TOO_BIG = 3
    LOOP = 4
    NO_REPLY = 5
    HOP_LIMIT = 6
    BLOCKED = 7
    NO_VANTAGE = 8
    INCONCLUSIVE = 9
    ABANDONED = 10
    UNSTABLE = 11  # only the builder gives these two
    AMBIGUOUS = 12


class LimitKind(IntEnum):
    """What a router's learned limit applies to."""

    TOTAL = 0
    SOURCE = 1
    UNREACHABLES = 2


# Further rows hold the addresses that share one account, whose number stands for their patience.
SHARED_LIMIT = 3
LimitRow: TypeAlias = tuple[bytes, int, float | None, int]
PlaceRow: TypeAlias = tuple[bytes, bytes | None, int, tuple[bytes, ...], bool, bool]


class Signals(IntFlag):
    """What alias probes showed about an address."""

    COUNTER = 1  # its fragment ids count up
    RANDOM_IDS = 2
    COMMON_SOURCE = 4  # its Port Unreachable came from another address
    OWN_SOURCE = 8


def _schema(**columns: pa.DataType) -> pa.Schema:
    return pa.schema(columns.items())


_U8, _U16, _U32 = pa.uint8(), pa.uint16(), pa.uint32()

# `gap` counts the confirmed silent hops between `near` and `far`. A column that an earlier release
# did not save is null.
SCHEMAS: dict[str, pa.Schema] = {
    # Every packet sent. `id` tells repeated rows apart; the rest follows `Result`.
    "hops": _schema(
        vantage=_U16,
        prefix=_U32,  # NO_PREFIX for alias probes, and for results that outlived their planner
        purpose=_U8,
        id=pa.int64(),
        method=_U8,
        target=ADDRESS,
        flow=_U16,
        hop_limit=_U8,
        outcome=_U8,
        responder=ADDRESS,
        rtt_ms=pa.float32(),
        code=_U8,
        quoted_hop_limit=_U8,
        reply_hop_limit=_U8,
        mpls_labels=pa.list_(_U32),
        time=pa.float64(),
        wait_s=pa.float32(),
        step=pa.string(),  # of the planner; null where `prefix` is lost too
    ),
    # Where a prefix's path ends, seen from one vantage. The last row of a prefix stands.
    # `basis` is that one trace's. `likelier` and `other` are the last hops of two readings.
    "ends": _schema(
        prefix=_U32,
        ending=_U8,
        code=_U8,
        vantage=_U16,
        hop=_U8,
        last_hop=ADDRESS,
        basis=_U8,
        likelier=ADDRESS,
        other=ADDRESS,
    ),
    # Whether these prefixes' ends have had their block's review and witnesses. A prefix's last row
    # stands, and one without any has.
    "settled": _schema(prefixes=pa.list_(_U32), settled=pa.bool_()),
    # One vantage's silent end, which has had its long look and still awaits a second opinion.
    "glimpses": _schema(prefix=_U32, ending=_U8, vantage=_U16, hop=_U8, last_hop=ADDRESS),
    # The probe that is repeated to show that an end outlasts an outage, and `since` when that end
    # is known. That is null once it has lasted. The last row of a prefix stands.
    "repeats": _schema(
        prefix=_U32,
        ending=_U8,
        last_hop=ADDRESS,
        flow=_U16,
        hop_limit=_U8,
        responder=ADDRESS,
        since=pa.float64(),
    ),
    # Its end had had its last look by this time.
    "closed": _schema(prefix=_U32, time=pa.float64()),
    # Its Unreachables with this code quote a hop limit that it has already lowered.
    "lowering": _schema(address=ADDRESS, code=_U8),
    # A router at `hop` on this vantage's way refuses it these prefixes, and has for longer than an
    # outage lasts. Some may not have been tried, if all others of their origin were refused.
    "cutoffs": _schema(
        vantage=_U16, prefixes=pa.list_(_U32), responder=ADDRESS, hop=_U8, outcome=_U8, code=_U8
    ),
    # A refusal has taken so many `seconds`, which is longer than probes usually wait.
    "late_refusals": _schema(target=ADDRESS, responder=ADDRESS, seconds=pa.float32()),
    # Its hosts say Time Exceeded to a probe that reaches them with a hop limit of 1.
    "expiring": _schema(prefix=_U32),
    # Its route changed in mid-round, so results up to this `id` say nothing of its path.
    # Until `retraced` has that id or a later one, this is an open doubt about its end too.
    "outdated": _schema(prefix=_U32, id=pa.int64()),
    # The same for the results of one vantage, whose path is then taken back and walked again.
    "rerouted": _schema(prefix=_U32, vantage=_U16, id=pa.int64()),
    # Interfaces that a route has left in mid-round, and new ones that took their place.
    "displaced": _schema(address=ADDRESS),
    # A repair of it has begun.
    "repairs": _schema(prefix=_U32),
    # It has been traced again since the result with this `id`.
    "retraced": _schema(prefix=_U32, id=pa.int64()),
    # The silences, refusals and loops from before this time have been asked about again.
    "rechecked": _schema(time=pa.float64()),
    # This vantage has drawn a reply from beyond the prefix's end, which a successor tests again.
    "passed": _schema(prefix=_U32, vantage=_U16),
    # An end rests on this vantage alone, as no second opinion came.
    "alone": _schema(vantage=_U16),
    # The last hop of these prefixes was cleared by few witnesses, who were only these vantages.
    "few_witnesses": _schema(prefixes=pa.list_(_U32), present=pa.list_(_U16)),
    # The shard began again after the probe with `id`, as an earlier release had begun its round.
    "afresh": _schema(id=pa.int64()),
    # Trees that the second release took over from the last map. Any earlier release's batches are
    # read with a row here, as their ends may be false too. Its successors begin again.
    "kept": _schema(tree=_U32, like=_U32),
    # Confirmed adjacencies. `per_packet` marks those where one flow took several paths.
    "links": _schema(near=ADDRESS, far=ADDRESS, gap=_U8, per_packet=pa.bool_()),
    # The `hops` at which a flow has met a gap, to be asked again, and `since` when. That is null
    # once they have been. An end is null at the vantage, and where the target's address answered.
    "silences": _schema(
        near=ADDRESS,
        far=ADDRESS,
        gap=_U8,
        vantage=_U16,
        prefix=_U32,
        purpose=_U8,
        target=ADDRESS,
        flow=_U16,
        hops=pa.list_(_U8),
        since=pa.float64(),
    ),
    # Whether a gap has outlasted an outage on some flow: null from the start of its proof. One that
    # has rows stands only if any says so.
    "gaps": _schema(near=ADDRESS, far=ADDRESS, gap=_U8, lasted=pa.bool_()),
    # `far` answered at `hop`. `near` is null at the vantage. The first row of a key stands.
    # With `crossings`, the first release's form of `heads` and `joins`, which is still read.
    "approaches": _schema(vantage=_U16, hop=_U8, far=ADDRESS, near=ADDRESS, gap=_U8),
    # `far` is null where the path ends. The first row of a (tree, near) stands. A row without
    # `near` takes back the tree's earlier ones.
    "onward": _schema(tree=_U32, near=ADDRESS, far=ADDRESS, gap=_U8),
    # The last row of a (tree, vantage) stands.
    "crossings": _schema(tree=_U32, vantage=_U16, hop=_U8, address=ADDRESS),
    # A trie of the vantages' paths. `parent` is -1 at the vantage, and `gap` silent hops lie before
    # `address`. Unlike in `approaches`, a (vantage, hop, address) may be reached in several ways.
    "heads": _schema(
        id=pa.int64(), parent=pa.int64(), vantage=_U16, hop=_U8, address=ADDRESS, gap=_U8
    ),
    # The vantage's path in the tree is this head, and then the tree's steps from its address.
    # The last row of a (tree, vantage) stands, also over any crossing. -1 is no head.
    "joins": _schema(tree=_U32, vantage=_U16, head=pa.int64()),
    # A made-up address in 100::/64, by which `heads` and `onward` name a router that answers from
    # no address of its own. `shown` is null for one that answers from the probe's target.
    "stand_ins": _schema(address=ADDRESS, shown=ADDRESS),
    # Trees that have a path for every vantage. `base` is null or a tree without a base.
    "trees": _schema(tree=_U32, base=_U32),
    # A probe toward `prefix` was given up, as its vantage was away or cut off, and whether the work
    # has been `made_up` since. The last row of a pair stands.
    "forgone": _schema(prefix=_U32, vantage=_U16, made_up=pa.bool_()),
    # The last row of a prefix stands.
    "members": _schema(prefix=_U32, tree=_U32),
    # Two branches of a balancer: one vantage saw both at one hop toward one prefix. When
    # `terminal`, both were that prefix's last hop, and may come from different vantages.
    "siblings": _schema(a=ADDRESS, b=ADDRESS, terminal=pa.bool_()),
    # Pairs that have been traced in full, for the watch list or else for the sample.
    "full_traces": _schema(vantage=_U16, prefix=_U32, watched=pa.bool_()),
    # A flow that crossed a link, for the next round to send again. `far` answered at `hop`.
    "passages": _schema(
        near=ADDRESS,
        far=ADDRESS,
        gap=_U8,
        vantage=_U16,
        prefix=_U32,
        hop=_U8,
        target=ADDRESS,
        flow=_U16,
    ),
    # Hashes that name searches for links which some shard has finished.
    "searched": _schema(keys=pa.list_(pa.int64())),
    # And those that a shard has begun.
    "claimed": _schema(shard=_U16, keys=pa.list_(pa.int64())),
    # A `planner.mapping.backlog.Offer`. The last row of a shard stands.
    "backlogs": _schema(
        shard=_U16,
        spare=_U32,
        given=pa.list_(_U32),
        takers=pa.list_(_U16),
        served=pa.list_(_U16),
        asked=pa.list_(_U16),
    ),
    # Further flows of one shard's that have crossed a link, for the others' searches to count.
    "crossed": _schema(shard=_U16, near=ADDRESS, far=ADDRESS, gap=_U8, flows=_U32),
    # A planner has crashed, perhaps over `prefix`. `reached` is how far the shard had come.
    "crashes": _schema(prefix=_U32, reached=_U32),
    # Work on a prefix was given up. An end that it has `stands` if that has had all its checks.
    "abandoned": _schema(prefix=_U32, stands=pa.bool_()),
    # Budget identities, as shard 0 learns them, for the next keeper. The last row stands.
    "identities": _schema(address=ADDRESS, identity=ADDRESS),
    # The same for their hosts, for the next round. An identity without one has itself.
    "hosts": _schema(address=ADDRESS, identity=ADDRESS),
    # What else holds an identity back, for the next keeper: see `aliases.hosts.Standing`.
    "places": _schema(
        address=ADDRESS,
        vicinity=ADDRESS,
        kind=_U8,
        beside=pa.list_(ADDRESS),
        is_located=pa.bool_(),
        is_adrift=pa.bool_(),
    ),
    # Limits that were learned: `kind` is a LimitKind, and `rate` is null for none.
    # The last row of an (address, kind) stands.
    "limits": _schema(address=ADDRESS, kind=_U8, rate=pa.float32(), patience=_U16),
    # What alias probes showed. `alias` is a confirmed alias, or null.
    "aliases": _schema(address=ADDRESS, signals=_U8, alias=ADDRESS),
    # A Port Unreachable from `source` that may be a firewall's. Only the budget heeds it.
    "refusers": _schema(address=ADDRESS, source=ADDRESS),
    # It gave this `id` to the result `probe`, between these times.
    "fragment_ids": _schema(
        address=ADDRESS, probe=pa.int64(), id=_U32, asked=pa.float64(), answered=pa.float64()
    ),
}

# What a round that is traced again has to prove again. Ends and trees are replaced as it goes.
VERDICTS = "links", "siblings", "aliases", "searched", "claimed", "crossed"


def without_inherited_verdicts(batch: Findings) -> Findings:
    """Those that an earlier release has saved, by rules that could be wrong."""
    return {name: batch[name] for name in batch if not (name in VERDICTS and "kept" in batch)}
