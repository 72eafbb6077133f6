"""What a loader makes of the budgets that agents hand back."""

import pytest
from msgspec.structs import replace

from hopfleet.coordinator.recovery import reminded
from hopfleet.coordinator.state import State
from hopfleet.core.errors import InputError
from hopfleet.core.history import Budgets, Memory
from tests.support.loaders import Loaders


def test_a_cut_holds_though_the_backup_has_no_inputs(tmp_path, monkeypatch):
    fleet = Loaders(tmp_path, monkeypatch)
    fleet.state = State(unchecked=True, editions=(), recalled=Budgets(9, {"share": 0.2}, 0.0, ()))
    with pytest.raises(InputError, match=r"agents remember share = 0\.2"):
        fleet.resume()
    fleet.edit("abc", "fleet.toml", "share = 0.5", "share = 0.1")
    assert fleet.resume().budgets["share"] == 0.1


def test_and_though_the_running_rounds_job_is_lost(tmp_path, monkeypatch):
    (fleet := Loaders(tmp_path, monkeypatch)).start()
    fleet.jobs.lost.add(fleet.jobs.saved[1])
    recalled = Budgets(9, {"share": 0.2}, 0.0, ())
    fleet.state = replace(fleet.state, unchecked=True, editions=(), recalled=recalled)
    with pytest.raises(InputError, match="the job of round 1 is lost"):
        fleet.resume()
    fleet.state = fleet.state.without(1)
    with pytest.raises(InputError, match=r"agents remember share = 0\.2"):
        fleet.resume()


def compared_in_turn(*arrivals):
    """The rates that a restored fleet's files must meet, as agents return with these budgets."""
    state, told, rates = State(editions=()), [], []
    for arrived in arrivals:
        told += arrived
        while (state := reminded(state, [Memory(each.edition) for each in told], told)).forgotten:
            rates += state.lost_budgets.values()
            state = replace(state, editions=state.editions + state.forgotten, forgotten=())
    return rates


def test_a_later_edition_replaces_a_cut_only_in_its_own_generation():
    cut, lift = Budgets(5, {"rate": 10}, 1.0, (1,)), Budgets(6, {"rate": 50}, 2.0, (1,))
    unaware = replace(lift, fleet=(1, 2))
    assert compared_in_turn([lift], [cut]) == compared_in_turn([cut, lift]) == [50]
    assert compared_in_turn([unaware], [cut]) == compared_in_turn([cut, unaware]) == [50, 10]
