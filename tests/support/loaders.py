"""Three replicas' real files and loaders, without processes. The result store is a dictionary."""

import asyncio
import shutil
import time

from msgspec.structs import replace

from hopfleet.agent import guard
from hopfleet.coordinator import calls
from hopfleet.coordinator.config import Config, read_config
from hopfleet.coordinator.inputs import copies, loading
from hopfleet.coordinator.inputs.blocklists import read_blocks
from hopfleet.coordinator.state import Phase, State
from hopfleet.core.blocklist import Blocklist
from hopfleet.core.errors import InputError
from hopfleet.inputs import parse_prefix
from hopfleet.net import Refused, Unavailable
from hopfleet.store import Lost
from hopfleet.store.jobs import read_job, write_job

NAMES = "abc"
TOML = """credentials = "keys"
data = "data"
[job]
targets = "targets.txt"
vantages = "vantages.csv"
routers = "routers.csv"
blocklist = "blocklist.txt"
share = 0.5
""" + "".join(f'[[replica]]\nname = "{name}"\nhost = "{name}.invalid"\n' for name in NAMES)
FILES = {
    "targets.txt": "3fff:1::/32\n",
    "vantages.csv": "name,address\noslo,2001:db8::1\n",
    "routers.csv": "router,address,rate\ncore,2001:db8:c::1,50\ncore,2001:db8:c::2,50\n",
    "blocklist.txt": "3fff:f::/32\n",
}


class Jobs:
    """In the stored format."""

    def __init__(self, directory):
        self._directory, self.saved, self.lost = directory, {}, set()
        directory.mkdir()

    async def stage_job(self, round, job):
        write_job(job, self._directory / (name := str(len(list(self._directory.iterdir())))))
        return name

    async def staged_job(self, name):
        if name in self.lost:
            raise Lost(name)
        return read_job(self._directory / name)

    async def save_job(self, round, job, epoch):
        self.saved[round] = await self.stage_job(round, job)

    async def rounds_with_jobs(self):
        return sorted(self.saved)

    async def fence_job(self, round, epoch):
        return round in self.saved

    async def load_job(self, round):
        return await self.staged_job(self.saved[round]) if round in self.saved else None


class Loaders:
    def __init__(self, root, monkeypatch, files_on=NAMES):
        self.root, self.jobs, self.state, self.down = root, Jobs(root / "jobs"), State(), set()
        self._at_agent, self.late_s, self.silent = {}, {}, set()
        monkeypatch.setattr(Config, "store", lambda *_: self.jobs)
        monkeypatch.setattr(Config, "network", lambda _: None)
        monkeypatch.setattr(loading, "Route", lambda _, address, __: _Line(self, address[0]))
        monkeypatch.setattr(loading, "SETTLE_S", 0)
        for name in NAMES:
            self.replace(name, {"fleet.toml": TOML} | (FILES if name in files_on else {}))

    def config(self, name):
        return read_config(self.root / name / "fleet.toml")

    def files(self, name):
        found = (path for path in (self.root / name).iterdir() if path.is_file())
        return {path.name: path.read_text() for path in sorted(found)}

    def write(self, names, files):
        _next_tick(self.root)
        for name in names:
            for file, text in files.items():
                (self.root / name / file).write_text(text)

    def edit(self, names, file, old, new):
        for name in names:
            text = self.files(name)[file]
            assert old in text
            self.write(name, {file: text.replace(old, new, 1)})

    def block(self, names, prefix):
        self.edit(names, "blocklist.txt", "", f"{prefix}\n")

    def replace(self, name, files):
        """A new machine."""
        shutil.rmtree(self.root / name, ignore_errors=True)
        (self.root / name / "data" / name).mkdir(parents=True)
        self.write(name, files)

    def backup(self):
        return dict(self.jobs.saved), self.state

    def restore(self, backup):
        _next_tick(self.root)
        self.jobs.saved, self.state = dict(backup[0]), replace(backup[1], unchecked=True, held=True)
        for name in NAMES:
            shutil.rmtree(data := self.root / name / "data" / name)
            data.mkdir()

    def _run(self, chore, *more):
        leader = min(set(NAMES) - self.down)
        loaded = asyncio.run(chore(self.config(leader), leader, 1, self.state, *more))
        self.jobs.saved.update(loaded.staged)
        self.state = replace(self.state, round=loaded.round, unchecked=False, held=False)
        if blocks := asyncio.run(read_blocks(self.config(leader), leader, self.state.latest_round)):
            self._at_agent = guard._merged(self._at_agent, blocks)
        return loaded

    def start(self):
        if self.state.phase is not Phase.PUBLISHED:
            self.state = replace(self.state, round=replace(self.state.round, phase=Phase.PUBLISHED))
        return self._run(loading.prepare)

    def reload(self, source=None):
        return self._run(loading.revise, source)

    def confirm(self, source=None):
        return self._run(loading.confirm, source)

    def resume(self):
        return self._run(loading.resume)

    @property
    def job(self):
        """What the workers go by."""
        return asyncio.run(self.jobs.load_job(self.state.latest_round))

    def agent_blocks(self, prefix):
        """One that has heard every blocklist that was in force."""
        return parse_prefix(prefix).network in guard._union(self._at_agent)

    def blocks(self, prefix):
        return parse_prefix(prefix).network in Blocklist(self.job.blocklist)


class _Line:
    def __init__(self, fleet, name):
        self._fleet, self._name, self.is_silent = fleet, name, name in fleet.silent

    async def call(self, method, request, timeout_s):
        if self._name in self._fleet.down:
            raise Unavailable(self._name)
        if self._name in self._fleet.late_s:
            await asyncio.sleep(self._fleet.late_s.pop(self._name))
        try:
            config = self._fleet.config(self._name)
            if method is calls.STAGE:
                return await loading.stage(config, self._name, request)
            return copies.look(config, self._name)
        except InputError as error:
            raise Refused(str(error)) from None

    async def find_way(self):
        pass

    def close(self):
        pass


def _next_tick(directory):
    """Files are stamped by a coarse clock, and no operator is quicker than it."""
    (clock := directory / "clock").touch()
    before = clock.stat().st_ctime_ns
    while clock.stat().st_ctime_ns == before:
        time.sleep(0.001)
        clock.touch()
