"""A live trace's results as the API's answer."""

from hopfleet.api import answers
from hopfleet.core import addresses
from hopfleet.core.findings import Ending
from hopfleet.core.probes import PORT_UNREACHABLE, Outcome, Result
from hopfleet.topology import ends


def live_trace(vantage: str, target: addresses.Address, results: list[Result]) -> answers.LiveTrace:
    sent = [r for r in results if r.outcome not in (Outcome.NOT_SENT, Outcome.LATE)]
    hops = [_live_hop(result) for result in sorted(sent, key=lambda result: result.hop_limit)]
    end, _, basis, candidates = ends.verdict(read := ends.read_finished(target, sent))
    return answers.LiveTrace(
        vantage,
        addresses.text(target),
        hops,
        ending=(Ending.LOOP if read.turn else end.ending).name.lower(),
        last_hop=addresses.text(end.last_hop) if end.last_hop else None,
        basis=basis.name.lower() if end.last_hop or read.turn else None,
        candidates=list(map(addresses.text, candidates)),
        loop=list(read.turn or ()),
    )


def _live_hop(result: Result) -> answers.LiveHop:
    outcome = result.outcome
    if result.responder == result.target and result.code == PORT_UNREACHABLE:
        outcome = Outcome.REACHED  # as a map has it
    return answers.LiveHop(
        result.hop_limit,
        addresses.text(result.responder) if result.responder else None,
        round(result.rtt_ms, 3) if result.responder else None,
        outcome.name.lower(),
        result.code,
        result.mpls_labels,
    )
