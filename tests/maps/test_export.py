import csv
import gzip
import json
import subprocess
import sys

import networkx as nx
import pytest
from ripe.atlas.sagan import Result

from hopfleet.core.errors import InputError
from hopfleet.core.findings import NO_PREFIX, Purpose
from hopfleet.core.probes import Outcome
from hopfleet.maps.queries.export import export, traces
from tests.support.maps import Sketch, ip, prefix

NAME = "=<core> & \"1\", 'é'"


@pytest.fixture
def exported(tmp_path):
    """Flow 0 was probed at hops 2, 3 (twice, unanswered), 4 and 6; flow 1 at hop 7."""
    sketch = Sketch([prefix(0), "2001:db8:aaaa::/48"], inventory={NAME: [4, 5]}, asns=[1, 64500])
    sketch.hop(0, 0, 6, "2001:db8:1::1", outcome=Outcome.UNREACHABLE, code=4)
    sketch.hop(0, 0, 2, 2, mpls_labels=[1000, 17], rtt_ms=0)
    sketch.hop(0, 0, 3, None)
    sketch.hop(0, 0, 3, None)
    sketch.hop(0, 0, 4, 4)
    sketch.hop(0, 0, 7, 5, flow=1, outcome=Outcome.UNREACHABLE, code=1)
    sketch.hop(0, NO_PREFIX, 64, 5, purpose=Purpose.ALIAS, target=5, outcome=Outcome.UNREACHABLE)
    sketch.link([2, None, 4, 6])
    sketch.link([5, 6])
    sketch.link([6, 2], per_packet=True)
    map_ = sketch.build(tmp_path / "map")

    def exported(format, name="out", **options):
        export(map_, format, tmp_path / name, **options)
        return tmp_path / name

    return exported


def test_sagan_reads_atlas_and_finds_no_unprobed_hop_silent(exported):
    lines = exported("atlas").read_text().splitlines()
    first, second = (Result.get(line, on_malformation=Result.ACTION_FAIL) for line in lines)
    assert first.ip_path == [[], [ip(2)], [None, None], [ip(4)], [], ["2001:db8:1::1"]]
    assert first.destination_ip_responded
    assert (first.protocol, first.source_address) == ("UDP", "2001:db8::1")
    assert first.hops[1].median_rtt > 0
    labels = first.hops[1].packets[0].icmp_header.objects[0]["mpls"]
    assert [entry["label"] for entry in labels] == [1000, 17]
    assert (second.paris_id, second.last_hop_errors) == (1, ["Administratively prohibited"])


def test_atlas_has_the_fields_that_strict_readers_require(exported):
    record = json.loads(exported("atlas").read_text().splitlines()[0])
    assert (record["msm_name"], record["size"]) == ("Traceroute", 6)
    extension = record["result"][1]["result"][0]["icmpext"]
    assert extension.keys() == {"version", "rfc4884", "obj"}
    stack = extension["obj"][0]["mpls"]
    assert [(entry["s"], len(entry)) for entry in stack] == [(0, 4), (1, 4)]


def test_each_record_has_the_time_of_its_own_probes(tmp_path):
    sketch = Sketch([prefix(0)])
    for flow, hop, time in (
        (0, 1, 1.7e9 + 20),
        (0, 2, 1.7e9 + 10.25),
        (1, 1, 1.7e9 + 30),
        (2, 1, None),
    ):
        sketch.hop(0, 0, hop, hop, flow=flow, time=time)
    map_, records = sketch.build(tmp_path / "map"), {}
    for format in "atlas", "scamper":
        export(map_, format, tmp_path / format)
        records[format] = list(map(json.loads, (tmp_path / format).read_text().splitlines()))
    spans = [(each["timestamp"] - 1.7e9, each["endtime"] - 1.7e9) for each in records["atlas"]]
    assert spans == [(10, 20), (30, 30), (0, 60)]
    start = {"sec": 1.7e9 + 10, "usec": 250_000, "ftime": "2023-11-14 22:13:30"}
    assert records["scamper"][0]["start"] == start


def test_atlas_gives_a_packet_too_big_as_an_error_and_not_as_a_further_hop(tmp_path):
    sketch = Sketch([prefix(0)])
    sketch.hop(0, 0, 1, 2)
    sketch.hop(0, 0, 2, 2, outcome=Outcome.PACKET_TOO_BIG)
    export(sketch.build(tmp_path / "map"), "atlas", tmp_path / "out")
    trace = Result.get((tmp_path / "out").read_text(), on_malformation=Result.ACTION_FAIL)
    assert [hop.packets[0].error_message for hop in trace.hops] == [None, "F"]


def test_scamper_traces_break_where_a_hop_was_not_probed(exported):
    lines = gzip.decompress(exported("scamper", "out.json.gz").read_bytes()).splitlines()
    traces = list(map(json.loads, lines))
    assert [(t["firsthop"], t["hop_count"], t["stop_reason"], t["stop_data"]) for t in traces] == [
        (2, 4, "GSS", 0),
        (6, 6, "COMPLETED", 0),
        (7, 7, "UNREACH", 1),
    ]
    assert [(hop["probe_ttl"], hop["icmp_type"]) for hop in traces[0]["hops"]] == [(2, 3), (4, 3)]
    assert [(hop["icmp_type"], hop["icmp_code"]) for hop in traces[1]["hops"]] == [(1, 4)]


def test_networkx_reads_the_router_graph(exported):
    graph = nx.read_graphml(exported("graphml"))
    assert graph.nodes["N2"] == {"router": NAME, "addresses": f"{ip(4)} {ip(5)}", "asn": 64500}
    assert list(graph.edges(data=True)) == [
        ("N1", "N2", {"far": ip(4), "gap": 1}),
        ("N2", "N3", {"far": ip(6), "gap": 0}),
    ]


def test_itdk_gives_a_silent_hop_a_node_of_its_own(exported):
    files = {path.name: path.read_text().splitlines()[1:] for path in exported("itdk").iterdir()}
    assert files["hopfleet.nodes"][1::2] == [f"node N2:  {ip(4)} {ip(5)}", "node N4:  ff00::4"]
    assert files["hopfleet.links"] == [
        "link L1:  N1 N4:ff00::4",
        f"link L2:  N4 N2:{ip(4)}",
        f"link L3:  N2 N3:{ip(6)}",
    ]
    assert files["hopfleet.nodes.as"][0] == "node.AS N1 64500 origins"


def test_csv_keeps_names_from_running_as_formulas(exported):
    def read(table):
        return list(csv.DictReader(exported("csv", table=table).read_text("utf-8").splitlines()))

    assert read("interfaces")[1] == {
        "address": ip(4),
        "router": "'" + NAME,
        "replies": "1",
        "asn": "64500",
        "router_asn": "64500",
    }
    assert [row["mpls_labels"] for row in read("hops")][:2] == ["1000 17", ""]
    assert [row["gap"] for row in read("links")] == ["1", "0", "0"]


@pytest.mark.parametrize("format", ["atlas", "scamper"])
def test_records_do_not_depend_on_the_size_of_a_batch(exported, format, monkeypatch):
    whole = exported(format).read_text()
    monkeypatch.setattr(traces, "FLOWS_AT_ONCE", 1)
    assert exported(format).read_text() == whole


@pytest.mark.parametrize("format", ["atlas", "scamper"])
def test_a_map_without_results_has_no_traces(format, tmp_path):
    export(Sketch().build(tmp_path / "map"), format, tmp_path / "out")
    assert (tmp_path / "out").read_text() == ""


def test_a_retried_hop_ends_a_scamper_trace_by_its_answer(tmp_path):
    sketch = Sketch()
    sketch.hop(0, 0, 1, None)
    sketch.hop(0, 0, 2, 2)
    sketch.hop(0, 0, 2, None)
    export(sketch.build(tmp_path / "map"), "scamper", tmp_path / "out")
    trace = json.loads((tmp_path / "out").read_text())
    assert (trace["stop_reason"], trace["probe_count"], len(trace["hops"])) == ("GSS", 3, 1)


def test_a_dash_is_standard_output(exported, tmp_path):
    command = [sys.executable, "-m", "hopfleet", "export", "--map=.", "--format=csv", "--out=-"]
    assert subprocess.check_output(command, cwd=tmp_path / "map") == exported("csv").read_bytes()


def test_an_export_never_overwrites_the_map(exported):
    with pytest.raises(InputError, match="inside the map"):
        exported("csv", "map/links.parquet")
