"""One change of a flow's path, as a live trace and as the next round each tell of it."""

import pytest

from hopfleet.api import live
from hopfleet.core.addresses import parse
from hopfleet.core.findings import Ending
from hopfleet.core.probes import Method, Outcome, Result
from hopfleet.inputs.fields import parse_prefix
from hopfleet.maps.changes.history import path_history
from tests.support.maps import Sketch, ip, prefix

TARGET, WAY = "2001:db8:1::1", [100, 200, 300, 400, 500]
REACHED, DARK, REFUSED = Ending.REACHED, Ending.DARK, Ending.UNREACHABLE


def replies(way, ending):
    """The hop, sender and outcome of each probe."""
    met = [(each, Outcome.TIME_EXCEEDED if each else Outcome.UNANSWERED) for each in way]
    last = {
        REACHED: [(TARGET, Outcome.REACHED)],
        REFUSED: [(way[-1], Outcome.UNREACHABLE)],
        DARK: [(None, Outcome.UNANSWERED)] * 9,
    }
    return [(hop, *each) for hop, each in enumerate(met + last[ending], 1)]


def mapped(directory, version, way, ending):
    (sketch := Sketch(1, vantages=1)).route(0, 0, way if way[-1] else way[:-1], ending)
    for hop, sender, outcome in replies(way, ending):
        sketch.hop(0, 0, hop, sender, outcome=outcome)
    sketch.add("aliases", 310, 1, 300)
    return sketch.build(directory / str(version), version)


def verdict(changes):
    return "same" if not changes else "unknown" if changes == ["unconfirmed"] else "changed"


@pytest.mark.parametrize(
    ("old", "new", "ending", "expected"),
    [
        (WAY, WAY, REACHED, "same"),
        (WAY, WAY, DARK, "changed"),
        (WAY, WAY, REFUSED, "changed"),
        (WAY, WAY[:3], DARK, "changed"),
        (WAY, WAY[:4], REACHED, "changed"),
        (WAY, [*WAY, 600], REACHED, "changed"),
        (WAY, [100, 200, 350, 400, 500], REACHED, "changed"),
        (WAY, [100, 200, 310, 400, 500], REACHED, "changed"),  # another link between two routers
        (WAY, [100, 200, 400, 500], REACHED, "changed"),
        (WAY, [100, 300, 200, 400, 500], REACHED, "changed"),
        (WAY, [100, 200, None, 300, 400, 500], REACHED, "changed"),
        (WAY, [100, 200, None, 400, 500], REACHED, "unknown"),
        (WAY, [None, 200, 300, 400, 500], REACHED, "unknown"),
        ([100, 200, None, 400, 500], WAY, REACHED, "unknown"),
    ],
    ids=str,
)
def test_a_trace_and_a_history_agree(tmp_path, old, new, ending, expected):
    maps = mapped(tmp_path, 1, old, REACHED), mapped(tmp_path, 2, new, ending)
    results = [
        Result(hop, Method.UDP, parse(TARGET), 0, hop, outcome, sender and parse(ip(sender)))
        for hop, sender, outcome in replies(new, ending)
    ]
    route = live.aim(maps[0], "v0", parse_prefix(prefix(0))).route
    trace = live.beside_map(maps[0], live.live_trace("v0", parse(TARGET), results), route)
    later = path_history(maps, "v0", prefix(0)).versions[0]
    assert (verdict(trace.changes), verdict(later.changes)) == (expected, expected)
