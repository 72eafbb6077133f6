"""A map of one origin or some vantages, in a deployed fleet."""

import json
from contextlib import ExitStack

import pytest

from hopfleet.client import Client
from hopfleet.core.errors import InputError
from hopfleet.core.job import Focus
from hopfleet.events.log import Query
from hopfleet.lab.emulator.drawing import Drawing
from hopfleet.lab.emulator.tables import Fate
from tests.fleet.conftest import Site
from tests.support.deployment import CONFIG, Deployment
from tests.support.etcd import needs_etcd


@needs_etcd
@pytest.mark.longest
def test_a_side_map_outlasts_its_leader_and_takes_no_other_maps_place(tmp_path):
    with ExitStack() as stack:
        drawing = Drawing().sites("core edge#", 2, targets=2, fates=[Fate.ANSWERS])
        site = Site(tmp_path, stack, drawing.network())
        fleet = Deployment(site, "abc", "etcd", every_hours=6)
        client, asn = fleet.client, int(site.network.job().targets.asn[-1])
        own, other = site.network.prefix_text(2), site.network.prefix_text(0)
        settings = tmp_path / "fleet.toml"
        settings.write_text(settings.read_text().replace("[job]\n", "[job]\nmonitor = true\n"))
        due = fleet.until(lambda status: status.version == 1).next_round
        fleet.round("reload")
        assert "AS1" in fleet.round("start", "--origin=1", status=1)
        assert "not a plain" in fleet.round("start", "--origin=AS1.5", status=2)
        assert "the start of a round" in fleet.round("pause", "--vantage=v001", status=2)

        fleet.round("pause")
        said = fleet.round("start", f"--origin=AS{asn}", "--vantage=v002", "--vantage=v001")
        assert said == f"Round 2 has started, for a side map of AS{asn} from v002, v001.\n"
        (leader,) = (each.name for each in client.status().replicas if each.leader)
        fleet.replicas[leader].kill()
        fleet.until(lambda status: any(it.leader and it.name != leader for it in status.replicas))
        assert f"a side map of AS{asn}" in site.run("status", CONFIG)
        fleet.round("resume")
        # The vantage that has no part in it still serves the monitor and live traces.
        assert client.trace("v000", other).hops and client.event_page(Query()).monitoring
        status = fleet.until(lambda status: status.side_version == 2)
        assert (status.version, status.next_round, status.problem) == (1, due, None)

        side = client.manifest(2)
        assert side.side == Focus((asn,), ("v002", "v001")) and not side.partial
        assert (side.vantages, side.targets, side.traced) == (2, 2, 2)
        hops = [[it.addresses for it in client.path("v002", own, version=n).hops] for n in (1, 2)]
        assert hops[0] == hops[1] and client.manifest().version == 1
        diff = json.loads(site.run("diff", "1", "2", "--json", CONFIG))
        assert (diff["pairs_compared"], diff["changed"]["pairs"]) == (4, 0)
        assert not (diff["targets_removed"] or diff["vantages_removed"])
        assert diff["not_looked_at"]["count"] == 0

        token = site.run("access", "grant", "night", "--scope=operate", CONFIG).split()[-1]
        operator = Client(list(fleet.apis.values()), tmp_path / "credentials", token=token)
        with pytest.raises(InputError, match="no vantage is called 'oslo'"):
            operator.start_side_map(vantages=["oslo"])
        assert operator.start_side_map(vantages=["v000"]).round == 3
        assert "Map 3 is published" in fleet.round("cancel", "--wait")
        assert (client.manifest(3).vantages, client.manifest(3).targets) == (1, 4)
        fleet.round("start")
        fleet.round("cancel", "--wait")
        whole = client.manifest()
        assert (whole.version, whole.vantages, whole.targets) == (4, 3, 4) and not whole.side
        assert client.diff().old == 1
