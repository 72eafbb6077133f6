"""Paths that have misled other tracers, each traced by the real planner in virtual time."""

from dataclasses import replace

import numpy as np
import pytest

from hopfleet.core.addresses import parse
from hopfleet.core.job import Settings
from hopfleet.lab.emulator.tables import Fate, Hashed, Quirk, Source
from tests.support.scripted import Script


def test_two_agents_share_a_router_that_answers_once_a_second(tmp_path):
    script = Script("a slow c d", "b slow", vantages="a b", prefixes={"d": 6})
    script.set("slow", rate=1, burst=1)
    result = script.run(tmp_path, job={"inventory": (script.listed("slow", 1, 1),)})
    result.check_promises()
    assert result.tally("slow")["peak"] == 1
    assert [result.path(vantage) for vantage in (0, 1)] == ["a slow c d", "b slow c d"]


def test_a_silent_router_is_told_from_a_deferred_probe(tmp_path):
    script = Script("a quiet c d", vantages="a", prefixes={"d": 6}).set("quiet", silent=True)
    assert script.run(tmp_path / "whole").check_promises().path() == "a * c d"

    script = Script("a slow c d", vantages="a", prefixes={"d": 6}).set("slow", rate=1, burst=1)
    job = {"inventory": (script.listed("slow", 1, 1),)}
    cut_short = script.run(tmp_path / "cut", job=job, limit_s=5)
    assert not cut_short.run.finished
    assert not any("*" in cut_short.path(prefix=prefix) for prefix in range(6))
    assert not any("*" in link for link in cut_short.links())


@pytest.mark.parametrize(
    "hashed",
    [Hashed.SOURCE | Hashed.PORTS, Hashed.SOURCE | Hashed.LABEL, Hashed.SOURCE],
    ids=["ports", "label", "destination"],
)
def test_links_never_join_two_branches_of_a_balancer(tmp_path, hashed):
    script = Script("v a", "a b d f", "a c e f", "f g", vantages="v", prefixes={"g": 20})
    result = script.set("a", hashed=hashed).run(tmp_path).check_promises()
    assert result.links() == {"v a", "a b", "b d", "d f", "a c", "c e", "e f", "f g"}


def test_branches_of_different_length_are_not_merged_by_hop_number(tmp_path):
    script = Script("v a", "a b z", "a c d e quiet z", vantages="v", prefixes={"z": 20})
    result = script.set("quiet", silent=True).run(tmp_path).check_promises()
    assert result.links() == {"v a", "a b", "b z", "a c", "c d", "d e", "e * z"}
    assert result.ends() <= {("dark", "z", 4), ("dark", "z", 7)}
    assert result.score.paths.accuracy.share == 1


@pytest.mark.parametrize("source", [Source.LOOPBACK, Source.INGRESS])
def test_a_per_packet_balancer_makes_its_links_uncertain(tmp_path, source):
    """A link is certain only if one flow is answered steadily at both its ends."""
    branches = [f"a b{n} c{n} d" for n in range(8)]
    script = Script("v a", *branches, "d e", vantages="v v", prefixes={"e": 40})
    script.set("a", hashed=Hashed.PACKET).set("d", source=source)
    result = script.run(tmp_path).check_promises()
    assert "v a" in result.links()
    assert "d e" in result.links("links" if source is Source.LOOPBACK else "doubtful_links")
    assert any(link.startswith("b") for link in result.links("doubtful_links"))
    assert result.ends() == {("dark", "e", 6)}


@pytest.mark.parametrize("address", ["::", "fe80::1", "::ffff:10.0.0.1"])
def test_an_address_that_many_routers_use_is_no_identity(tmp_path, address):
    script = Script("v a", "a b x c d", "a e y f g", vantages="v", prefixes={"d": 10, "g": 10})
    script.set("x y", source=Source.LOOPBACK, quirks=Quirk.ANONYMOUS)
    network = script.network
    loopbacks = network.routers["first_interface"][[script.names.index(name) for name in "xy"]]
    probeable = network.by_address[~np.isin(network.by_address, loopbacks)]
    script.network = replace(network, by_address=probeable)
    network.addresses[loopbacks] = list(parse(address))

    result = script.run(tmp_path).check_promises()
    for prefix, routers in [(0, "v a b c d"), (19, "v a e f g")]:
        hops = result.path(prefix=prefix).split()
        assert parse(hops.pop(3)) == parse(address)
        assert hops == routers.split()
    assert parse(address) not in {parse(row["target"]) for row in result.rows("hops")}
    assert result.score.aliases.precision.share == 1


def test_a_router_that_answers_for_two_hops_is_no_loop(tmp_path):
    script = Script("v a twice c d", vantages="v", prefixes={"d": 20})
    result = script.set("a", quirks=Quirk.FORWARDS_EXPIRED).run(tmp_path)
    assert result.score.load.overruns == 0
    assert result.ends() == {("dark", "d", 5)}
    assert "twice twice" not in result.links()
    assert {"twice c", "c d"} <= result.links()


def test_a_true_loop_ends_the_trace(tmp_path):
    script = Script("v a b c", vantages="v", prefixes={"c": 20}, fate=Fate.LOOP)
    result = script.run(tmp_path).check_promises()
    assert result.ends() == {("loop", "c", 4)}
    assert result.path() == "v a b c"
    traced = [row for row in result.rows("hops") if result.name(row["target"]) not in script.names]
    assert max(row["hop_limit"] for row in traced) < 20


@pytest.mark.parametrize("before", list(Source))
@pytest.mark.parametrize("last", list(Source))
def test_a_loop_ends_at_its_far_router_whichever_addresses_answer(tmp_path, before, last):
    script = Script("v a b c", vantages="v", prefixes={"b": 5, "c": 1})
    script.network.prefixes["fate"][-1] = Fate.LOOP
    result = script.set("b", source=before).set("c", source=last).run(tmp_path)
    assert result.check_promises().ends() == {("dark", "b", 3), ("loop", "c", 4)}


@pytest.mark.parametrize(("silent", "path"), [("c", "v a b"), ("b", "v a * c")])
def test_a_loop_through_a_silent_router_shows_no_router_twice(tmp_path, silent, path):
    script = Script("v a b c", vantages="v", prefixes={"c": 1}, fate=Fate.LOOP)
    assert script.set(silent, silent=True).run(tmp_path).check_promises().path() == path


@pytest.mark.parametrize(
    ("fate", "code", "ending"),
    [
        (Fate.UNREACHABLE, 0, "unreachable"),
        (Fate.UNREACHABLE, 1, "unreachable"),
        (Fate.UNREACHABLE, 3, "unreachable"),
        (Fate.NO_ROUTE, 0, "unreachable"),
        (Fate.PACKET_TOO_BIG, 0, "packet_too_big"),
    ],
)
def test_a_refusing_router_stands_once_with_its_reason_and_pays_for_it(
    tmp_path, fate, code, ending
):
    script = Script("v a b last", "w a", vantages="v w", prefixes={"last": 300}, fate=fate)
    script.network.prefixes["code"] = code
    result = script.run(tmp_path).check_promises()
    assert result.ends() == {(ending, "last", 4)}
    assert {row["code"] or 0 for row in result.rows("destinations")} == {code}
    assert {result.path(1, prefix) for prefix in range(0, 300, 30)} == {"w a b last"}


def test_errors_that_come_seconds_late_are_charged_too(tmp_path):
    script = Script("v a b last", vantages="v", prefixes={"last": 600}, fate=Fate.LATE_UNREACHABLE)
    script.network.prefixes["code"] = 3
    result = script.run(tmp_path).check_promises()
    assert {end[1:] for end in result.ends()} == {("last", 4)}


def test_a_rewritten_flow_label_loses_no_hop(tmp_path):
    script = Script("v a b", "b c e", "b d e", "e f", vantages="v", prefixes={"f": 20})
    result = script.set("a", quirks=Quirk.ZEROES_LABEL).run(tmp_path).check_promises()
    assert result.links() == {"v a", "a b", "b c", "b d", "c e", "d e", "e f"}
    assert result.score.paths.accuracy.share == 1


def test_each_vantage_is_given_its_own_reply_source_of_a_last_hop(tmp_path):
    names = [f"v{n}" for n in range(8)]
    chains = [f"{name} a" for name in names] + ["a b c d", *[f"c x{n}" for n in range(6)]]
    script = Script(*chains, vantages=" ".join(names), prefixes={"c": 20, "d": 20})
    script.network.vantages["region"] = np.arange(8) % 4
    result = script.set("b c", source=Source.TO_SOURCE).run(tmp_path).check_promises()
    assert result.score.paths.accuracy.share == 1


def test_two_silent_routers_after_a_usual_last_hop_do_not_end_a_path(tmp_path):
    script = Script("v a b quiet mute c", "b d", vantages="v", prefixes={"b": 300, "c": 4, "d": 4})
    result = script.set("quiet mute", silent=True).run(tmp_path).check_promises()
    assert result.score.targets.last_hops.share == 1


def test_a_path_through_a_per_packet_diamond_fits_one_flow(tmp_path):
    ways_out = [f"d e{n}" for n in range(8)]
    prefixes = {f"e{n}": 3 for n in range(8)}
    script = Script(
        "v a", "a b d", "a c d", "a x d", *ways_out, vantages="v v v", prefixes=prefixes
    )
    result = script.set("a", hashed=Hashed.PACKET).run(tmp_path).check_promises()
    assert result.score.paths.accuracy.share == 1


@pytest.mark.parametrize("seed", range(8))
def test_a_steady_vantage_settles_ends_behind_a_rare_long_branch(tmp_path, seed):
    chains = "v a", *["a c"] * 7, "a b1 b2 b3 c", "w c", "c d e f g"
    script = Script(*chains, vantages="v w", prefixes={"g": 90}).set("a", hashed=Hashed.PACKET)
    result = script.run(tmp_path, job={"settings": Settings(seed=seed)})
    assert result.score.targets.last_hops.share == 1
    assert "|" not in result.path(vantage=1)


@pytest.mark.parametrize("seed", range(16))
def test_per_packet_branches_of_unequal_length_end_no_path_early(tmp_path, seed):
    script = Script("v a", "a c", "a b c", "c d", vantages="v v", prefixes={"c": 30, "d": 60})
    job = {"settings": Settings(seed=seed)}
    result = script.set("a", hashed=Hashed.PACKET).run(tmp_path, job=job, limit_s=5400)
    assert result.run.finished
    assert result.score.targets.last_hops.share == 1


def test_a_refusal_from_a_vantages_first_router_is_one_hop_away(tmp_path):
    script = Script("v a b c", vantages="v", prefixes={"c": 100, "v": 10}, fate=Fate.UNREACHABLE)
    assert script.run(tmp_path).ends() == {("unreachable", "c", 4), ("unreachable", "v", 1)}
