"""Live traces beside the map."""

import subprocess
import sys
from functools import partial
from types import SimpleNamespace
from unittest.mock import AsyncMock

import pytest
from msgspec.structs import replace

from hopfleet.api import live
from hopfleet.api.backend import SavedMaps
from hopfleet.client import Client, Unavailable
from hopfleet.coordinator.backend import FleetBackend
from hopfleet.core import addresses
from hopfleet.core.errors import OUT_OF_TIME, HopfleetError, InputError
from hopfleet.core.events import Example, Kind
from hopfleet.core.findings import Ending
from hopfleet.core.probes import Method, Outcome, Result
from hopfleet.inputs.fields import parse_prefix
from hopfleet.net import Refused
from hopfleet.shard.live import _assuming_silence
from tests.support.events import change
from tests.support.maps import Sketch, ip, prefix


def answering(fleet, *routers, code=None):
    """Every trace meets these, and then silence or a refusal. Returns what was asked."""

    async def trace(vantage, target, look, flow=0):
        asked.append((vantage, addresses.text(target), look))
        met = [each and addresses.parse(ip(each)) for each in (*routers, *[None] * 9)]
        outcomes = {True: Outcome.TIME_EXCEEDED, False: Outcome.UNANSWERED}
        results = [
            Result(n, Method.UDP, target, 0, n, outcomes[bool(a)], a) for n, a in enumerate(met, 1)
        ]
        n, last = len(routers) + 1, met[len(routers) - 1]
        refusal = Result(n, Method.UDP, target, 0, n, Outcome.UNREACHABLE, last, code=code)
        return results if code is None else [*results[: n - 1], refusal]

    fleet.trace, asked = trace, []
    return asked


@pytest.mark.parametrize(
    ("routers", "changes", "unmapped"),
    [
        ([1, 2, 7, 8], [], []),
        ([1, None, 7, 8], ["unconfirmed"], []),
        ([1, 3, 7, 8], ["branch"], [2]),
        ([1, 2, 60, 8], ["path"], [3]),
        ([1, 3, 9, 7, 8], ["branch"], [2, 3]),
        ([1, 3, 9, 4, 7, 8], ["path"], [2, 3, 4]),
        ([1, 8], ["path"], []),
        ([1, 2, None, None, 7, 8], ["path"], []),
        ([2, 7, 8], ["path"], []),
        ([1, 2], ["ending"], []),
        ([1, 2, 7, 2, 7, 2, 7, 2, 7, 2, 7, 2, 7, 2, 7], ["ending"], []),
    ],
)
def test_a_trace_is_compared_with_the_map(url, fleet, credentials, routers, changes, unmapped):
    answering(fleet, *routers)
    trace = Client(url, credentials).trace("v0", prefix(1))
    assert (trace.map, trace.prefix, trace.changes) == (2, prefix(1), changes)
    assert [hop.hop for hop in trace.hops if hop.unmapped] == unmapped


def test_it_looks_as_far_as_the_mapped_path_needs(url, fleet, credentials):
    asked, client = answering(fleet, 1, 2), Client(url, credentials)
    assert client.trace("v0", prefix(0)).hops[1].name == '<b>"core'
    client.trace("v0", prefix(0), thorough=True)
    assert client.trace("v0", "2001:db8:f00::/48").map is None
    assert asked == [
        ("v0", "2001:db8:1::1", 3),
        ("v0", "2001:db8:1::1", 0),
        ("v0", "2001:db8:f00::1", 2),
    ]


@pytest.mark.parametrize(
    ("prompt", "target", "is_provisional"),
    [(4, prefix(1), True), (2, prefix(1), False), (2, "2001:db8:f00::/48", False)],
)
def test_an_early_end_stands_only_where_the_map_bears_it_out(
    url, fleet, credentials, prompt, target, is_provisional
):
    async def trace(vantage, target, look, flow=0):
        results = await thorough(vantage, target, look)
        flow = SimpleNamespace(method=Method.UDP, target=target, number=0)
        return _assuming_silence(flow, results[:prompt], prompt + look) if look else results

    answering(fleet, 1, 2, 7, 8)
    thorough, fleet.trace = fleet.trace, trace
    found = Client(url, credentials).trace("v0", target)
    assert (found.last_hop, found.provisional) == (ip(8), is_provisional)


def test_an_event_has_pairs_after_its_map_is_pruned(url, fleet):
    fleet.report(replace(change(1, near=ip(2), far=ip(7)), map=77))
    assert ("v0", prefix(1)) in Client(url).event_pairs(1)


@pytest.mark.parametrize("gone", [{"vantage": "retired"}, {"prefix": "3fff:77::/48"}])
def test_an_event_outlives_its_vantage_or_its_prefix(url, fleet, gone):
    named = {"vantage": "v0", "prefix": prefix(1)} | gone
    example = Example(*named.values(), ip(80), (), ())
    fleet.report(replace(change(1, kind=Kind.LATENCY, example=example, **named), map=77))
    assert Client(url).event_pairs(1) == [tuple(named.values())] * ("prefix" in gone)


def test_the_command_takes_patterns_files_routers_and_events(url, fleet, credentials, tmp_path):
    def traced(*choice):
        command = [sys.executable, "-m", "hopfleet", "trace", f"--api={url}", *choice]
        said = subprocess.check_output([*command, f"--credentials={credentials}"], text=True)
        *lines, tally = said.splitlines()
        return sorted(line.split(": ")[0] for line in lines), tally

    answering(fleet, 1, 2, 7, 8)
    fleet.report(change(1, near=ip(2), far=ip(7)), change(2, kind=Kind.UNREACHABLE, asn=64500))
    (pairs := tmp_path / "pairs.csv").write_text(f"vantage,prefix\r\nv0,{prefix(1)}\r\n")
    assert traced(f"--pairs={pairs}") == ([f"v0 to {prefix(1)}"], "Of 1: 1 as mapped.")
    to_first, to_second = ([f"v{n} to {prefix(each)}" for n in (0, 1)] for each in (0, 1))
    assert traced("--vantage=v*", prefix(0))[0] == traced("--event=2")[0] == to_first
    across = traced(f"--crossing={ip(7)}")[0]
    assert to_second[0] in across and set(across) <= set(to_second)
    assert traced("--event=1")[0] == across


@pytest.mark.parametrize(
    ("ending", "routers", "code", "changes"),
    [
        (Ending.LOOP, [1, 2, *[3, 4] * 6], None, []),
        (Ending.LOOP, [1, 2] * 7, None, ["ending"]),
        (Ending.DARK, [1, 2, 3, 4], 0, ["ending"]),
        (Ending.UNREACHABLE, [1, 2, 3, 4], 0, []),
        (Ending.UNREACHABLE, [1, 2, 3, 4], 1, ["ending"]),
        (Ending.UNREACHABLE, [1, 2, 3, 4], None, ["ending"]),
    ],
)
def test_every_vantage_compares_its_end(
    serve, credentials, tmp_path, ending, routers, code, changes
):
    sketch = Sketch(1, vantages=2)
    sketch.route(0, 0, [1, 2, 3, 4], ending)
    sketch.approach(1, [1, 2, 3])
    sketch.add("crossings", 0, 1, 3, 3)
    answering(backend := SavedMaps([sketch.build(tmp_path).directory]), *routers, code=code)
    client = Client(serve(backend), credentials)
    assert [client.trace(name, prefix(0)).changes for name in ("v0", "v1")] == [changes] * 2


@pytest.mark.parametrize(("target", "routers"), [(2, [1, 2, 7, 8]), (0, [1, 2, 60, 4, 5])])
def test_no_hop_differs_from_one_that_the_map_does_not_know(
    url, fleet, credentials, target, routers
):
    answering(fleet, *routers)
    trace = Client(url, credentials).trace("v0", prefix(target))
    assert trace.changes == ["unconfirmed"] and not any(hop.unmapped for hop in trace.hops)


@pytest.mark.parametrize(("routers", "changes"), [([1, 2, 30], []), ([1, 2, 40], ["ending"])])
def test_a_trace_may_end_where_a_shorter_branch_does(
    serve, credentials, tmp_path, routers, changes
):
    sketch = Sketch(1, vantages=1, inventory={"a": [30], "b": [50]})
    sketch.route(0, 0, [1, 2, 40, 50])
    sketch.probe(0, 0, [1, 2, 30, *[None] * 9], flow=1)
    sketch.link([2, 30])
    sketch.add("siblings", 30, 50, True)
    answering(backend := SavedMaps([sketch.build(tmp_path).directory]), *routers)
    assert Client(serve(backend), credentials).trace("v0", prefix(0)).changes == changes


@pytest.mark.parametrize(("roamed", "hosts"), [(1, "1 1 1"), (2, "1 2 1"), ("beef", "1 2 3")])
def test_vantages_spread_only_over_addresses_that_the_round_found_free(tmp_path, roamed, hosts):
    (sketch := Sketch(1)).route(0, 0, [1, 2, 3], target=f"2001:db8:1::{roamed}")
    map_ = sketch.build(tmp_path)
    aims = (live.aim(map_, f"v{n}", parse_prefix(prefix(0))) for n in range(3))
    assert [str(each.target[-1]) for each in aims] == hosts.split()


def test_another_prefixs_last_hop_is_not_as_mapped(serve, credentials, tmp_path):
    sketch = Sketch(2, vantages=1, inventory={"a": [30], "b": [50]})
    sketch.route(0, 0, [1, 2, 30])
    sketch.route(0, 1, [1, 2, 50])
    sketch.add("siblings", 30, 50, True)
    answering(backend := SavedMaps([sketch.build(tmp_path).directory]), 1, 2, 50)
    assert Client(serve(backend), credentials).trace("v0", prefix(0)).changes == ["branch"]


def test_an_early_end_that_could_not_be_made_sure_of_is_no_change(url, fleet, credentials):
    async def trace(vantage, target, look, flow=0):
        if not look:
            raise HopfleetError(OUT_OF_TIME)
        flow = SimpleNamespace(method=Method.UDP, target=target, number=0)
        return _assuming_silence(flow, (await whole(vantage, target, look))[:2], 2 + look)

    answering(fleet, 1, 2, 7, 8)
    whole, fleet.trace = fleet.trace, trace
    found = Client(url, credentials).trace("v0", prefix(1))
    assert (found.provisional, found.changes) == (True, ["unconfirmed"])


@pytest.mark.parametrize(
    ("said", "error"), [(OUT_OF_TIME, Unavailable), ("it is on the blocklist", InputError)]
)
def test_a_trace_that_ran_out_of_time_is_not_the_callers_mistake(
    url, fleet, credentials, said, error
):
    shards = SimpleNamespace(
        _ask_for_shard=AsyncMock(), _trace=AsyncMock(side_effect=Refused(said))
    )
    fleet.trace = partial(FleetBackend.trace, shards)
    with pytest.raises(error, match=said):
        Client([url, url], credentials).trace("v0", prefix(1))
    assert shards._trace.await_count == 1  # every replica would ask the same shard


@pytest.mark.parametrize(
    ("routers", "cancelled", "changes"),
    [
        ([1, 2, 60, 61, 4, 5], False, ["path"]),
        ([1, 2, 60, 61, 4, 5], True, ["unconfirmed"]),
        ([1, 2, 60, 61], True, ["unconfirmed"]),
        ([1, 2], True, ["ending"]),
    ],
)
def test_a_cancelled_map_may_lack_the_branch_that_a_trace_takes(
    serve, credentials, tmp_path, routers, cancelled, changes
):
    (sketch := Sketch(1, vantages=1)).route(0, 0, [1, 2, 3, 4, 5])
    sketch.add("settled", [0], True)
    backend = SavedMaps([sketch.build(tmp_path, cancelled=cancelled).directory])
    answering(backend, *routers)
    assert Client(serve(backend), credentials).trace("v0", prefix(0)).changes == changes
