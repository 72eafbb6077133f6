"""The shipped alerts, as Prometheus evaluates them."""

import json
import re
import shutil
import subprocess
from pathlib import Path

import pytest

RULES = Path(__file__).parents[2] / "deploy" / "alerts.yml"
DISK = {'replica_disk_bytes{replica="a"}': "2e11+0x400"}
FREE = 'replica_disk_free_bytes{replica="a"}'

pytestmark = pytest.mark.skipif(not shutil.which("promtool"), reason="needs promtool")


def firing(directory, series, minutes, step="4m"):
    """The alerts' names, after so long. A series has a sample for every `step`."""
    series = {'replica_up{replica="a"}': "1+0x400"} | series
    test = {
        "interval": step,
        "input_series": [{"series": f"hopfleet_{k}", "values": v} for k, v in series.items()],
        "promql_expr_test": [{"expr": 'ALERTS{alertstate="firing"}', "eval_time": f"{minutes}m"}],
    }
    content = {"rule_files": [str(RULES)], "evaluation_interval": step, "tests": [test]}
    (file := directory / "test.yml").write_text(json.dumps(content))
    done = subprocess.run(["promtool", "test", "rules", file], capture_output=True, text=True)
    names = set(re.findall(r'alertname="(\w+)"', done.stdout + done.stderr))
    assert bool(names) == bool(done.returncode), done
    return names


@pytest.mark.parametrize(
    ("free", "minutes", "fires"),
    [
        pytest.param("2e11-39e7x18", 60, False, id="a first round"),
        pytest.param("2e11-2e8x400", 1500, True, id="a day's trend"),
        pytest.param("1e10+0x18", 60, True, id="nearly full"),
    ],
)
def test_a_disk_is_filling_only_by_a_days_trend(tmp_path, free, minutes, fires):
    assert [*firing(tmp_path, DISK | {FREE: free}, minutes)] == ["HopfleetDiskIsFilling"] * fires


@pytest.mark.parametrize(
    ("metric", "well", "ill", "alert"),
    [
        ('replica_up{replica="b"}', 1, 0, "HopfleetReplicaDown"),
        ("agent_deaf", 0, 1, "HopfleetVantageHearsNothing"),
        ("agent_up", 1, 0, "HopfleetAgentsDown"),
        ("round_late_seconds", 0, 9, "HopfleetRoundIsLate"),
        ("round_refused", 0, 1, "HopfleetRoundCannotStart"),
        ("paused", 0, 1, "HopfleetLeftPaused"),
        ("router_backed_off", 0, 1, "HopfleetRouterIsTighterThanConfigured"),
        ("router_dropping", 0, 1, "HopfleetRouterDropsReplies"),
        ("map_router_dropping", 0, 1, "HopfleetRouterDropsReplies"),
        ("map_router_overrun", 0, 1, "HopfleetRouterWasOverrun"),
        ("webhook_waiting_events", 0, 2, "HopfleetWebhookIsFailing"),
        ('open_events{kind="link_down"}', 0, 1, "LinkIsDown"),
        ('open_events{kind="router_down"}', 0, 1, "RouterIsDown"),
        ('open_events{kind="loss"}', 0, 1, "LinkLosesPackets"),
        ('unwatched_vantages{why="late"}', 0, 1, "HopfleetVantagesAreUnwatched"),
        ("pair_reachable", 1, 0, "WatchedPairIsUnreachable"),
        ("pair_path_changed", 0, 1, "WatchedPairIsRerouted"),
    ],
)
def test_an_alert_fires_just_while_its_trouble_lasts(tmp_path, metric, well, ill, alert):
    series = {metric: f"{ill}+0x40 {well}+0x40"}
    assert [firing(tmp_path, series, minutes) for minutes in (160, 320)] == [{alert}, set()]


def test_an_unused_link_pages_nobody(tmp_path):
    assert not firing(tmp_path, {'open_events{kind="link_unused"}': "1+0x40"}, 160)


def test_a_planned_detour_pages_nobody(tmp_path):
    assert not firing(
        tmp_path, dict.fromkeys(["pair_path_changed", "pair_planned"], "1+0x20"), 10, "1m"
    )


def test_a_change_of_leader_resolves_no_alert(tmp_path):
    ills = {'open_events{kind="link_down"}': 1, "pair_reachable": 0, "pair_path_changed": 1}
    series = {metric: f"{ill}+0x9 stale" for metric, ill in ills.items()}
    assert len(firing(tmp_path, series, 10, step="1m")) == 3
