"""Each kind of lie, planted in a map that passes, fails its own gate."""

import shutil
from dataclasses import replace

import pyarrow as pa
import pyarrow.parquet as pq
import pytest
from msgspec import structs

from hopfleet.core.addresses import text
from hopfleet.lab.audit import audit, auditor
from hopfleet.lab.emulator import Change, Kind
from hopfleet.lab.emulator.drawing import Drawing
from hopfleet.lab.emulator.tables import Fate, Source
from hopfleet.maps.paths import routes
from hopfleet.maps.reader import Map
from tests.audit.test_audit import edit
from tests.support.scripted import Round


class Forgery:
    def __init__(self, drawing, played, directory, monkeypatch):
        self.run, self._played, self._drawing = played.run, played, drawing
        self.directory, self._patch = shutil.copytree(self.run.map_dir, directory), monkeypatch
        monkeypatch.setattr(auditor, "Map", lambda _: Map(self.run.map_dir))  # for its checksums

    def loopback(self, name):
        return text(self.run.network.addresses_of(*self._drawing.routers(name))[0])

    def heard(self, name):
        addresses = (row["address"] for row in self._played.rows("interfaces"))
        return next(address for address in addresses if self._played.name(address) == name)

    def link(self, near, far, is_seen=True):
        edit(self.directory, "links", lambda rows: [*rows, rows[0] | {"near": near, "far": far}])
        hops = pq.read_table(self.directory / "hops.parquet")
        row = next(row for row in hops.to_pylist() if row["outcome"] == "time_exceeded")
        ends = enumerate([near, far] * is_seen, 4)
        forged = [row | {"flow": 999, "hop_limit": hop, "responder": end} for hop, end in ends]
        path = self.directory / "hops.parquet" / "forged.parquet"
        pq.write_table(pa.Table.from_pylist(forged, hops.schema), path)

    def hops(self, change):
        def forged(*pairs):
            for route in routes(*pairs):
                hops = [structs.replace(hop, **change(route, hop) or {}) for hop in route.hops]
                yield structs.replace(route, hops=hops)

        self._patch.setattr(auditor, "routes", forged)

    def one_hop(self, number, **lie):
        place = "v001", self.run.network.prefix_text(7), number
        self.hops(lambda route, hop: (route.vantage, route.prefix, hop.hop) == place and lie)

    def failures(self, fails_at_s=None):
        counters, [link] = self.run.counters, self.run.network.failures["link"].tolist()
        if fails_at_s is not None:
            counters = replace(counters, changes=(Change(Kind.LINK_DOWN, link, fails_at_s),))
        return audit(self.run.network, self.directory, counters).failures()


@pytest.fixture(scope="module")
def honest(tmp_path_factory):
    drawing = Drawing(3).sites("core a b pop edge#", 4, targets=10, fates=[Fate.ANSWERS])
    drawing.reroute("core a b pop", "core p q pop", 1e6).set("a b p q", source=Source.LOOPBACK)
    network = drawing.network()
    return drawing, Round(network, network.job(), tmp_path_factory.mktemp("map"), drawing.names)


@pytest.fixture
def forgery(honest, tmp_path, monkeypatch):
    return Forgery(*honest, tmp_path / "map", monkeypatch)


def test_the_honest_map_passes(forgery):
    assert forgery.failures() == forgery.failures(fails_at_s=forgery.run.round_s) == []


@pytest.mark.parametrize("is_seen", [False, True])
def test_a_link_to_the_wrong_interface_of_the_right_router(forgery, is_seen):
    forgery.link(forgery.loopback("b"), forgery.loopback("pop"), is_seen)
    assert forgery.failures() == ["false links"]


def test_a_link_from_the_wrong_interface_of_the_right_router(forgery):
    forgery.link(forgery.loopback("pop"), forgery.heard("edge0"))
    assert forgery.failures() == ["false links"]


def test_a_reversed_link(forgery):
    forgery.link(forgery.heard("edge0"), forgery.heard("pop"), is_seen=False)
    assert forgery.failures() == ["false links"]


@pytest.mark.parametrize("ends", ["b a", "p q"])
@pytest.mark.parametrize(("is_seen", "gate"), [(False, "unseen links"), (True, "false links")])
def test_a_wire_that_no_packet_crossed_in_that_direction(forgery, ends, is_seen, gate):
    forgery.link(*map(forgery.loopback, ends.split()), is_seen)
    assert forgery.failures() == [gate]


def test_links_that_had_failed_before_they_were_seen(forgery):
    assert forgery.failures(fails_at_s=-10) == ["link recall", "false links"]


def test_a_link_that_came_into_use_only_after_it_was_seen(forgery):
    forgery.link(forgery.loopback("p"), forgery.loopback("q"))
    assert forgery.failures(fails_at_s=forgery.run.round_s + 10) == ["false links"]


def test_inferred_hops_that_are_called_measured(forgery):
    forgery.hops(lambda _, hop: hop.evidence == "inferred" and {"evidence": "measured"})
    assert forgery.failures() == ["false measured hops"]


def test_one_measured_hop_at_the_wrong_distance(forgery):
    forgery.one_hop(4, addresses=(forgery.loopback("b"),), evidence="measured")
    assert forgery.failures() == ["false measured hops"]


def test_one_false_silence(forgery):
    forgery.one_hop(4, addresses=(), evidence="silent")
    assert forgery.failures() == ["false silent hops"]


def test_one_placed_silence_with_no_right_hop_after_it(forgery):
    forgery.one_hop(7, addresses=(), evidence="silent", placed=True)
    assert forgery.failures() == ["false placed silences"]


def test_one_path_that_mixes_the_states_around_a_failure(forgery):
    forgery.one_hop(5, addresses=(forgery.loopback("q"),), evidence="inferred")
    assert forgery.failures(fails_at_s=forgery.run.round_s) == ["paths that mix states"]


def test_workers_give_the_score_that_one_process_gives(forgery, monkeypatch):
    run = forgery.run
    [link] = run.network.failures["link"].tolist()
    counters = replace(run.counters, changes=(Change(Kind.LINK_DOWN, link, -10),))
    alone = audit(run.network, run.map_dir, counters)
    monkeypatch.setattr(auditor, "LARGE", 0)
    monkeypatch.setattr(auditor.os, "sched_getaffinity", lambda _: {0, 1})
    assert alone.failures()
    assert audit(run.network, run.map_dir, counters) == alone


def test_a_reply_is_heard_whichever_prefix_the_map_files_it_under(forgery):
    for path in (forgery.directory / "hops.parquet").iterdir():
        hops = pq.read_table(path)
        place, blank = hops.schema.get_field_index("prefix"), pa.array([""] * len(hops))
        pq.write_table(hops.set_column(place, "prefix", blank), path)
    assert forgery.failures() == []
