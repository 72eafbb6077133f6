"""Every question about a whole, a partial and a cancelled map, judged by the emulator's truth."""

import csv
import json
import shutil
from contextlib import chdir
from dataclasses import replace
from itertools import product
from pathlib import Path
from typing import NamedTuple

import duckdb
import pytest

from bench.ases import true_as_paths
from bench.drains import Truth
from hopfleet.api.backend import SavedMaps
from hopfleet.client import Client
from hopfleet.core.addresses import parse
from hopfleet.lab.emulator.truth import Flows
from hopfleet.lab.simulator import Conditions, Incident, Mishap, simulate
from hopfleet.mapfile.manifest import Manifest, read_manifest
from tests.api.test_equal_answers import ask, run
from tests.maps.test_path_tables import QUERIES
from tests.support.lab import tiny

NETWORK = tiny(11)
FLOWS = Flows(NETWORK)
OWNERS = NETWORK.domains["asn"][NETWORK.routers["domain"]].tolist()
PAIRS = {
    (NETWORK.vantage_name(v), NETWORK.prefix_text(p)): (v, p)
    for v, p in product(range(3), range(len(NETWORK.prefixes)))
}
ROUTERS = {
    names: {step.router for layer in FLOWS.layers(*ids) for step in layer}
    for names, ids in PAIRS.items()
}
JOB = replace(NETWORK.job(), watched=tuple(product(range(3), range(0, 120, 30))))
SLACK = 0.05 * len(PAIRS)  # no map has every branch


class Served(NamedTuple):
    manifest: Manifest
    url: str

    def ask(self, *line):
        """A directory and a fleet must agree, and name the map."""
        answer = ask(*line, f"--map={self.manifest.version}")
        assert answer == ask(*line, f"--api={self.url}", f"--number={self.manifest.version}")
        assert (answer["map"], answer["partial"]) == (self.manifest.version, self.manifest.partial)
        return answer


def router_of(text):
    return NETWORK.router_of(parse(text))


@pytest.fixture(scope="module")
def maps(tmp_path_factory):
    """The network stands still. One agent misses round 2, and round 3 is cancelled early."""
    first, second, third = (tmp_path_factory.getbasetemp() / "rounds" / n for n in "123")
    simulate(NETWORK, JOB, first)
    away = Conditions(incidents=(Incident(0, Mishap.CRASH, "agent", 2, 1e6),))
    simulate(NETWORK, JOB, second, first, conditions=away)
    simulate(NETWORK, JOB, third, second, limit_s=read_manifest(second).course[9])
    lines = map(",".join, [("vantage", "prefix"), *PAIRS])
    (first.parent / "pairs.csv").write_text("\n".join(lines) + "\n")
    return first, second, third


def test_every_answer_is_true_or_says_that_it_cannot_tell(serve, maps):
    url, manifests = serve(SavedMaps(maps)), list(map(read_manifest, maps))
    assert [each.partial + each.cancelled for each in manifests] == [0, 1, 2]
    with chdir(maps[0].parent):
        for manifest in manifests:
            for check in check_paths, check_drains, check_ases, check_lists, check_changes:
                check(Served(manifest, url))


def check_paths(served):
    version, wrong = served.manifest.version, []
    said = run("path", f"--map={version}", "--pairs=pairs.csv", "--json").splitlines()
    rows = Client(served.url).paths(PAIRS, version).to_pylist()
    run("export", f"--map={version}", "--format=paths", "--out=paths")
    one_pair, views, *_ = QUERIES
    with duckdb.connect() as sql:
        sql.execute(views)
        for n, (pair, line, row) in enumerate(zip(PAIRS, map(json.loads, said), rows, strict=True)):
            hops = [(hop["hop"], hop["addresses"], hop["evidence"]) for hop in line["hops"]]
            assert hops == [tuple(hop.values()) for hop in row["hops"]]
            if n % 10 == 0:
                assert (
                    hops
                    == sql.execute(one_pair, {"vantage": pair[0], "prefix": pair[1]}).fetchall()
                )
            listed = {router_of(a) for _, addresses, _ in hops for a in addresses}
            has_ases = tuple(row["as_path"]) in true_as_paths(FLOWS, OWNERS, *PAIRS[pair])
            is_heard = all(addresses for _, addresses, _ in hops)
            if not listed <= ROUTERS[pair] or (is_heard and not has_ases):
                wrong.append(pair)
    shutil.rmtree("paths")
    assert len(wrong) <= 0.01 * len(PAIRS), (version, wrong)


def check_drains(served):
    truth = Truth(NETWORK)
    drawn = [
        (NETWORK.vantage_name(v), NETWORK.prefix_text(p))
        for v, p in zip(*truth.pairs[:2], strict=True)
    ]
    busiest = Client(served.url).overview(10, served.manifest.version).routers.nodes
    routers = {each.name: NETWORK.router_of(each.addresses[0]) for each in JOB.inventory}
    routers |= {node.name: router_of(node.name) for node in busiest if node.name not in routers}
    for name, router in routers.items():
        answer = served.ask("drain", name, "--out=stranded.csv")
        assert served.ask("crossing", name).items() <= answer.items()
        if answer["doubts"]["unmet"]:
            assert not answer["pairs"]
            continue
        untold = answer["doubts"]["pairs_unknown"] + answer["doubts"]["pairs_by_alias"]
        crossing = sum(router in each for each in ROUTERS.values())
        assert answer["pairs"] - SLACK < crossing < answer["pairs"] + untold + SLACK, name
        with Path("stranded.csv").open() as file:
            stranded = set(map(tuple, csv.reader(file)))
        is_cut_off = truth.stranded({router}, lambda step, cut=router: step.router == cut)
        missed = [
            pair
            for pair, is_so in zip(drawn, is_cut_off, strict=True)
            if is_so and pair not in stranded
        ]
        assert len(missed) < untold + SLACK, name
        around = served.ask("router", name)
        assert {router_of(each["address"]) for each in around["interfaces"]} == {router}


def check_ases(served):
    for node in Client(served.url).overview(3, served.manifest.version).ases.nodes:
        answer = served.ask("as", node.name)
        crossing = sum(node.asn in {OWNERS[r] for r in each} for each in ROUTERS.values())
        assert (
            answer["pairs"] - SLACK < crossing < answer["pairs"] + answer["pairs_unknown"] + SLACK
        )


def check_lists(served):
    manifest = served.manifest
    assert served.ask("unfinished")["count"] == manifest.targets - manifest.traced
    watched = served.ask("watched")["paths"]
    assert len(watched) == len(JOB.watched)
    for line in watched:
        pair = line["vantage"], line["prefix"]
        assert not line["last_hop"] or router_of(line["last_hop"]["address"]) in ROUTERS[pair]
        route = served.ask("path", "--vantage", *pair)
        assert all((hop["rtt_ms"] or 0) < 1000 for hop in route["hops"])
    unseen = {each.name for each in Client(served.url).unseen(manifest.version)}
    passed = set().union(*ROUTERS.values())
    assert unseen >= {
        r.name for r in JOB.inventory if NETWORK.router_of(r.addresses[0]) not in passed
    }


def check_changes(served):
    version, client = served.manifest.version, Client(served.url)
    answer = ask("diff", 1, version)
    assert answer == ask("diff", 1, version, f"--api={served.url}")
    assert (answer["changed"]["pairs"], answer["ending_count"], answer["causes"]) == (0, 0, [])
    assert answer["partial"] == [version] * served.manifest.partial
    lines = list(client.pair_changes(PAIRS, 1, version))
    assert sum(each.changes == ["unconfirmed"] for each in lines) >= answer["pairs_unknown"]
    for line in lines[::40]:
        assert client.history(line.vantage, line.prefix, version).versions[0].change != "rerouted"
