"""What a loader makes of the budgets that agents hand back."""

import pytest

from hopfleet.coordinator.state import State
from hopfleet.core.errors import InputError
from hopfleet.core.history import Budgets
from tests.support.loaders import Loaders


def test_a_cut_holds_though_the_backup_has_no_inputs(tmp_path, monkeypatch):
    fleet = Loaders(tmp_path, monkeypatch)
    fleet.state = State(unchecked=True, editions=(), recalled=Budgets(9, {"share": 0.2}, 0.0, ()))
    with pytest.raises(InputError, match=r"agents remember share = 0\.2"):
        fleet.resume()
    fleet.edit("abc", "fleet.toml", "share = 0.5", "share = 0.1")
    assert fleet.resume().budgets["share"] == 0.1
