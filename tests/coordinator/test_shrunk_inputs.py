"""A list that has lost much waits for a reload."""

import pytest
from msgspec.structs import replace

from hopfleet.coordinator.state import Phase, Round, State
from hopfleet.core.errors import InputError
from tests.support.loaders import NAMES, Loaders


def targets(numbers):
    return {"targets.txt": "".join(f"3fff:1:{n:x}::/48\n" for n in numbers)}


def vantages(count):
    rows = "".join(f"v{n},2001:db8::{n + 1}\n" for n in range(count))
    return {"vantages.csv": "name,address\n" + rows}


@pytest.fixture
def fleet(tmp_path, monkeypatch):
    fleet = Loaders(tmp_path, monkeypatch)
    fleet.write(NAMES, targets(range(100)) | vantages(6))
    fleet.start()
    return fleet


@pytest.mark.parametrize(
    ("files", "loss"),
    [
        (targets(range(20)), "drop 80 of 100 targets"),
        (targets(range(90)), "drop 10 of 100 targets"),
        (targets(range(60, 160)), "drop 60 of 100 targets"),
        (vantages(2), "drop 4 of 6 vantages"),
    ],
)
def test_only_a_reload_takes_it(fleet, files, loss):
    fleet.write(NAMES, files)
    with pytest.raises(InputError, match=f"would {loss}: .*hopfleet round reload"):
        fleet.start()
    assert f"This will {loss}." in fleet.reload().notes
    fleet.start()
    assert fleet.state.latest_round == 2


@pytest.mark.parametrize("files", [targets(range(91)), targets(range(30, 500)), vantages(3)])
def test_lesser_changes_need_none(fleet, files):
    fleet.write(NAMES, files)
    assert fleet.start().source


def test_a_dump_that_recovers_needs_none(fleet):
    fleet.write(NAMES, targets(range(20)))
    with pytest.raises(InputError):
        fleet.start()
    fleet.write(NAMES, targets(range(99)))
    fleet.start()
    assert len(fleet.job.targets) == 99


def test_the_reloaded_list_is_the_one_to_compare_with(fleet):
    fleet.write(NAMES, targets(range(20)))
    fleet.reload()
    fleet.write(NAMES, targets(range(21)))
    fleet.start()
    assert len(fleet.job.targets) == 21


def test_running_map_counts_as_a_reload_but_its_later_rounds_do_not(fleet, monkeypatch):
    config = fleet.config
    monkeypatch.setattr(fleet, "config", lambda n: replace(config(n), source=None, only_round=2))
    fleet.write(NAMES, targets(range(50)))
    fleet.start()
    fleet.write(NAMES, targets(range(20)))
    with pytest.raises(InputError, match="would drop 30 of 50 targets"):
        fleet.start()
    fleet.state = State(round=Round(2, Phase.PUBLISHED, 0.0), is_reloaded=True)
    fleet.start()
    assert len(fleet.job.targets) == 20
