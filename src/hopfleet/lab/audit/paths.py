"""Path accuracy and traceroutes held on (vantage, prefix) pairs, and false hops."""

from collections import Counter, defaultdict
from collections.abc import Collection, Iterable, Sequence
from random import Random
from typing import NamedTuple

from hopfleet.core.addresses import Address, parse, text
from hopfleet.lab.audit.history import History
from hopfleet.lab.audit.measured import Measured, false_measured
from hopfleet.lab.audit.published import Published
from hopfleet.lab.audit.score import Examples, Paths, Ratio
from hopfleet.lab.audit.workers import Pair, PathsOf, Subject, Workers
from hopfleet.lab.emulator.network import Network
from hopfleet.lab.emulator.tables import Stop
from hopfleet.lab.emulator.truth import Flows, Step, dark_ends
from hopfleet.maps.answers import Hop, Route
from hopfleet.packets.wire import UDP

UNKNOWN, BRIEF = "unknown hop", "held too briefly"  # the mistakes that say nothing false
MIXED = "mixes states"
_UNANSWERED = """
    SELECT DISTINCT vantage, target, hop_limit FROM hops
    WHERE responder IS NULL AND vantage NOT IN (SELECT unnest($1::VARCHAR[]))
"""
_PROBED = "SELECT DISTINCT vantage, target FROM hops ORDER BY hash(vantage, target) LIMIT $1"


class Verdict(NamedTuple):
    mistake: str  # empty when the path is right
    detail: str
    false_silent: int
    misplaced_silent: int
    false_placed: int
    branches_listed: int
    branches: int


class _Findings(NamedTuple):
    """Of some vantages' pairs."""

    verdicts: dict[Pair, tuple[Verdict, str]]  # of the drawn pairs and the lies, with examples
    false_measured: list[tuple[Pair, str]]
    held: int


def audit_paths(
    map_: Published,
    history: History,
    pairs: Sequence[Pair],
    changed: Collection[Pair],
    paths_of: PathsOf,
    examples: Examples,
    workers: Workers | None = None,
) -> Paths:
    """A path is right if it was so, as a whole, in some state of the network."""
    network, random = map_.network, Random(0)
    workers = workers or Workers(Subject(map_, history, paths_of))
    drawn = [(pair, (random.getrandbits(20), random.getrandbits(32))) for pair in pairs]
    probed = _probed(map_, len(pairs)).difference(pairs)
    shares = 2 * workers.count - 1  # enough to fill the time that longer parts leave
    everyone = range(len(network.vantages))
    started = [workers.start(_examine, everyone[n::shares], drawn, probed) for n in range(shares)]
    found = [result() for result in started]
    examined = {pair: each for share in found for pair, each in share.verdicts.items()}
    held = sum(share.held for share in found)

    # Examples come in one order, however the work was shared out.
    apart = sorted(examined.keys() - set(pairs), key=lambda pair: (pair not in probed, pair))
    noted: dict[Pair, int] = {}
    for place, pair in enumerate([*apart, *pairs]):
        verdict, example = examined[pair]
        if noted.setdefault(pair, place) == place:
            for kind in _lies(verdict):
                examples.add(kind, example)
        if place >= len(apart) and verdict.mistake:
            examples.add("wrong paths", example)
        if place >= len(apart) and verdict.misplaced_silent:
            examples.add("untrue silences in wrong paths", example)
    verdicts = [examined[pair][0] for pair in pairs]
    is_engineered, classes = network.routes["engineered"], network.prefixes["route"]
    engineered = [examined[pair][0] for pair in pairs if is_engineered[classes[pair[1]]]]
    for mistake, count in Counter(v.mistake for v in verdicts if v.mistake).most_common():
        examples.add("wrong paths by cause", f"{count:,}: {mistake}")
    false = [each for share in found for each in share.false_measured]
    for _, example in sorted(false, key=lambda each: noted[each[0]]):
        examples.add("false measured hops", example)
    moved = [v for pair, v in zip(pairs, verdicts, strict=True) if pair in changed]
    return Paths(
        accuracy=_accuracy(verdicts),
        engineered=_accuracy(engineered),
        changed=_accuracy(moved),
        branch_recall=Ratio.of(
            sum(v.branches_listed for v in verdicts), sum(v.branches for v in verdicts)
        ),
        traceroutes_held=Ratio.of(held, len(verdicts)),
        unknown=sum(v.mistake == UNKNOWN for v in verdicts),
        mixed=sum(v.mistake == MIXED for v, _ in examined.values()),
        false_silent=sum(v.false_silent for v, _ in examined.values()),
        false_placed=sum(v.false_placed for v, _ in examined.values()),
        false_measured=len(false),
        misplaced_silent=sum(v.misplaced_silent for v in verdicts),
    )


def _examine(
    subject: Subject,
    vantages: range,
    drawn: Sequence[tuple[Pair, tuple[int, int]]],
    probed: Collection[Pair],
) -> _Findings:
    """These vantages' pairs: the drawn, each with a flow, the probed, and any suspect silences."""
    map_, history, paths_of = subject
    drawn = [(pair, flow) for pair, flow in drawn if pair[0] in vantages]
    pairs = [pair for pair, _ in drawn]
    probed = sorted(pair for pair in probed if pair[0] in vantages)
    unanswered = _unanswered(map_, vantages)
    examined: dict[Pair, tuple[Verdict, str]] = {}
    measured: list[Measured] = []

    def examine(pair: Pair, route: Route) -> None:
        if pair in examined:
            return
        measured.extend(
            Measured(*pair, address, hop.hop)
            for hop in route.hops
            if hop.evidence == "measured"
            for address in hop.addresses
        )
        silences, spells = unanswered.get(pair, ()), history.spells(*pair)
        judged = ((judge(state, *pair, route.hops, silences), for_s) for state, for_s in spells)
        verdict = _best(judged, history.needed_s)
        if verdict.mistake and _is_mixed(history, pair, route.hops):
            verdict = verdict._replace(mistake=MIXED)
        examined[pair] = verdict, _example(route, verdict)

    for pair, route in zip(probed, paths_of(probed), strict=True):
        examine(pair, route)
    suspects = sorted(unanswered.keys() - {*pairs, *probed})
    for pair, route in zip(suspects, paths_of(suspects), strict=True):
        if any(hop.evidence == "silent" and hop.hop in unanswered[pair] for hop in route.hops):
            examine(pair, route)
    held = 0
    for (pair, flow), route in zip(drawn, paths_of(pairs), strict=True):
        examine(pair, route)
        held += any(
            _holds(state.network, pair, flow, route.hops) for state in history.states(*pair)
        )
    false = [(claim[:2], example) for claim, example in false_measured(map_, history, measured)]
    kept = {*pairs, *(pair for pair, _ in false)}
    verdicts = {pair: each for pair, each in examined.items() if pair in kept or _lies(each[0])}
    return _Findings(verdicts, false, held)


def _lies(verdict: Verdict) -> list[str]:
    """The kinds of mistake that count in any pair, drawn or not."""
    kinds = {
        "paths that mix states": verdict.mistake == MIXED,
        "false silent hops in paths": verdict.false_silent,
        "false placed silences": verdict.false_placed,
    }
    return [kind for kind, is_there in kinds.items() if is_there]


def changed_pairs(before: Flows, after: Flows, pairs: Iterable[Pair]) -> set[Pair]:
    """Those at some hop of which a perfect tracer would now see other addresses."""

    def seen(state: Flows, vantage: int, prefix: int) -> list[set[int | None]]:
        return [{step.interface for step in layer} for layer in state.layers(vantage, prefix)]

    return {pair for pair in pairs if seen(before, *pair) != seen(after, *pair)}


def _accuracy(verdicts: Sequence[Verdict]) -> Ratio:
    return Ratio.of(sum(not verdict.mistake for verdict in verdicts), len(verdicts))


def _example(route: Route, verdict: Verdict) -> str:
    return f"{route.vantage} to {route.prefix}: {verdict.mistake}: {verdict.detail}"


def _best(verdicts: Iterable[tuple[Verdict, float]], needed_s: float) -> Verdict:
    wrong, held_s = [], 0.0
    for verdict, lasted_s in verdicts:
        if not verdict.mistake:
            if (held_s := held_s + lasted_s) >= needed_s:
                return verdict
            verdict = verdict._replace(mistake=BRIEF, detail=f"for {held_s:.0f} s")
        wrong.append(verdict)
    return min(
        wrong, key=lambda v: (v.false_silent, v.mistake not in (BRIEF, UNKNOWN), -v.branches_listed)
    )


def _is_mixed(history: History, pair: Pair, hops: Sequence[Hop]) -> bool:
    """Whether no one state had all those of a path's addresses that any had."""
    network = history.first.network
    listed, target = set().union(*_listed(network, pair[1], hops)), network.target(pair[1])
    shown = [
        listed.intersection(
            a for layer in state.layers(*pair) for a in state.sources(layer, target)
        )
        for state in history.states(*pair)
    ]
    return set().union(*shown) not in shown


def _probed(map_: Published, most: int) -> set[Pair]:
    """Some pairs that have results of their own, as few random pairs of a large map do."""
    pairs = ((map_.vantages[name], map_.prefix(to)) for name, to in map_.rows(_PROBED, most))
    return {pair for pair in pairs if pair[1] >= 0}


def _unanswered(map_: Published, vantages: range) -> dict[Pair, set[int]]:
    """The hops at which a probe drew no reply, though some flow meets a router that answers."""
    network, mute = map_.network, map_.network.mute.tolist()
    walk, locate, expired = network.forwarder.walk, network.forwarder.locate, int(Stop.EXPIRED)
    hops = defaultdict(set)
    others = [network.vantage_name(n) for n in range(len(network.vantages)) if n not in vantages]
    for name, target, hop in map_.rows(_UNANSWERED, others):
        vantage, address = map_.vantages[name], parse(target)
        end = walk(vantage, address, UDP, 0, 0, hop, 0)
        answers = end and end[0] == expired and end[3] == hop and not mute[end[1]]
        if answers and (prefix := locate(address)[0]) >= 0:
            hops[vantage, prefix].add(hop)
    return dict(hops)


def _listed(network: Network, prefix: int, hops: Sequence[Hop]) -> list[set[Address]]:
    """Any address in the prefix stands for the target's own."""
    locate, target = network.forwarder.locate, network.target(prefix)
    return [
        {target if locate(a)[0] == prefix else a for a in map(parse, hop.addresses)} for hop in hops
    ]


def _holds(network: Network, pair: Pair, flow: tuple[int, int], hops: Sequence[Hop]) -> bool:
    """Whether the path lists every hop that answers one flow to the target's own address."""
    listed = _listed(network, pair[1], hops)
    return all(
        hop.address is None or (n < len(listed) and hop.address in listed[n])
        for n, hop in enumerate(network.path(pair[0], network.target(pair[1]), *flow))
    )


def judge(
    state: Flows, vantage: int, prefix: int, hops: Sequence[Hop], unanswered: Collection[int] = ()
) -> Verdict:
    """`unanswered` are the hops whose silence this vantage measured toward this prefix."""
    network, layers = state.network, state.layers(vantage, prefix)
    target = network.target(prefix)
    shown = [state.sources(layer, target) for layer in layers]
    true = [set(addresses) for addresses in shown]
    listed = _listed(network, prefix, hops)
    mistake, detail = _first_mistake(layers, shown, hops, listed)

    # A silent hop in a wrongly inferred path is that path's mistake. It counts as false when it was
    # measured, or when the hops on both sides show that the path is at the right place.
    placed = [n < len(true) and bool(addresses & true[n]) for n, addresses in enumerate(listed)]
    untrue = [
        n
        for n, hop in enumerate(hops)
        if hop.evidence == "silent" and (n >= len(true) or None not in true[n])
    ]
    false_silent = sum(
        hops[n].met or (n < len(true) and n + 1 in unanswered) or _is_flanked(n, hops, placed)
        for n in untrue
    )
    found = sum(len(ours & theirs) for ours, theirs in zip(listed, true, strict=False))
    branches = sum(len(addresses - {None}) for addresses in true)
    silences = false_silent, len(untrue) - false_silent, sum(bool(hops[n].placed) for n in untrue)
    return Verdict(mistake, detail, *silences, found, branches)


def _is_flanked(n: int, hops: Sequence[Hop], placed: list[bool]) -> bool:
    """Whether the run of silent hops around the nth lies between two right ones."""
    others = [m for m, hop in enumerate(hops) if hop.evidence != "silent"]
    before, after = [m for m in others if m < n], [m for m in others if m > n]
    return (not before or placed[before[-1]]) and bool(after) and placed[after[0]]


def _first_mistake(
    layers: list[list[Step]],
    shown: list[list[Address | None]],
    hops: Sequence[Hop],
    listed: list[set[Address]],
) -> tuple[str, str]:
    def detail(n: int) -> str:
        true = " ".join(sorted({text(address) if address else "*" for address in shown[n]}))
        given = " ".join(hops[n].addresses) or hops[n].evidence
        return f"hop {n + 1} of {len(hops)} is {given}, truly {true}"

    live = {layers[0][0].edge}  # where the flows that fit the list so far go next
    unknown = ""
    for n, hop in enumerate(hops):
        if n >= len(layers):
            if all(later.evidence == "unknown" for later in hops[n:]):
                return UNKNOWN, unknown or f"hop {n + 1} is past the end"
            return "too long", f"the longest flow has {len(layers)} hops, not {len(hops)}"
        fits = {None} if hop.evidence == "silent" else listed[n]
        if hop.hop != n + 1:
            return "misnumbered hop", detail(n)
        if hop.evidence == "unknown":  # the rest may still be wrong
            unknown = unknown or detail(n)
            live = {step.onward for step in layers[n] if step.edge in live}
            continue
        if not fits <= set(shown[n]):
            return ("silent hop" if None in fits else "address") + " not at that hop", detail(n)
        steps = zip(layers[n], shown[n], strict=True)
        live = {step.onward for step, address in steps if step.edge in live and address in fits}
        if not live:
            return "no one flow runs through", detail(n)
    if hops and hops[-1].evidence == "silent":
        return "too long", "it ends with a silent hop"
    if not live & dark_ends(layers) and not (hops and hops[-1].evidence == "unknown"):
        return "too short", f"routers answer after hop {len(hops)}"
    return (UNKNOWN if unknown else ""), unknown
