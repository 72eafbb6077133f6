"""Random edits, reloads, replaced replicas and restores, against an account of what was blocked."""

import random
from collections import Counter
from contextlib import suppress

import pytest

from hopfleet.core.errors import InputError
from tests.support.loaders import FILES, NAMES, TOML, Loaders

STEPS = 120
BASE = "3fff:f::/32"  # in every blocklist


class Operator:
    """A block is owed from its confirmation until a reload confirms that it was deleted."""

    def __init__(self, fleet, seed):
        self.fleet, self.draw = fleet, random.Random(seed)
        self.owed, self.deleted, self.done = set(), set(), Counter()
        self.backups = [fleet.backup()]

    def listed(self, name):
        return set(self.fleet.files(name).get("blocklist.txt", "").split())

    def holder(self):
        return self.draw.choice([name for name in NAMES if self.listed(name)] or NAMES)

    def block(self):
        if self.listed(name := self.holder()):
            self.fleet.block(name, f"3fff:{self.draw.randrange(16, 1 << 12):x}::/32")
            self.draw.choice([self.reload, self.reload, self.reload, self.spread])()

    def unblock(self):
        if choices := sorted(self.listed(name := self.holder()) - {BASE}):
            self.deleted.add(prefix := self.draw.choice(choices))
            self.fleet.edit(name, "blocklist.txt", f"{prefix}\n", "")

    def retarget(self):
        if self.listed(name := self.holder()):
            self.fleet.write(name, {"targets.txt": f"3fff:{self.draw.randrange(4)}::/32"})

    def spread(self):
        """Mend a copy by what is owed, and put it on some replicas or on all."""
        files = FILES | self.fleet.files(name := self.holder())
        wanted = self.listed(name) | (self.owed - self.deleted) | {BASE}
        files["blocklist.txt"] = "".join(f"{prefix}\n" for prefix in sorted(wanted))
        self.fleet.write(self.draw.sample(NAMES, self.draw.choice([1, 2, 3, 3, 3])), files)

    def replace(self):
        files = self.draw.choice([{}, FILES, self.fleet.files(self.holder())])
        self.fleet.replace(self.draw.choice(NAMES), {"fleet.toml": TOML} | files)

    def outage(self):
        self.fleet.down = set(self.draw.choice(["", "", "", *NAMES]))

    def backup(self):
        self.backups.append(self.fleet.backup())

    def restore(self):
        self.fleet.restore(self.draw.choice(self.backups))

    def start(self):
        with suppress(InputError):
            if source := self.fleet.start().source:
                self.owed |= self.listed(source)
            self.done["starts"] += 1

    def reload(self, source=None):
        with suppress(InputError):
            order = self.fleet.confirm if self.fleet.state.held else self.fleet.reload
            if source := order(source).source:
                self.owed = self.owed - self.deleted | self.listed(source)
                self.done["reloads"] += 1

    def overrule(self):
        if self.owed - self.deleted <= self.listed(name := self.holder()):
            self.reload(name)

    def step(self):
        weights = {"block": 5, "spread": 4, "start": 4, "reload": 3, "outage": 2, "replace": 2}
        weights |= dict.fromkeys(["unblock", "retarget", "backup", "restore", "overrule"], 1)
        if self.fleet.state.unchecked:
            # What neither the backup nor a file holds is beyond saving.
            filed = set().union(*map(self.listed, NAMES))
            self.owed = {each for each in self.owed if each in filed or self.fleet.blocks(each)}
            self.owed -= self.deleted
            with suppress(InputError):
                self.fleet.confirm()
                self.done["restores"] += 1
                return
            del weights["start"]  # which the leader refuses
        getattr(self, self.draw.choice(list(Counter(weights).elements())))()


@pytest.mark.parametrize("seed", range(12))
def test_no_probe_may_go_to_space_that_a_confirmed_edit_has_blocked(tmp_path, monkeypatch, seed):
    fleet = Loaders(tmp_path, monkeypatch, NAMES[: 1 + seed % 3])
    fleet.start()
    operator = Operator(fleet, seed)
    for _ in range(STEPS):
        operator.step()
        if not fleet.state.unchecked:  # until then, no worker has authority
            assert [each for each in sorted(operator.owed) if not fleet.blocks(each)] == []
    assert operator.done["reloads"] and operator.done["starts"]
