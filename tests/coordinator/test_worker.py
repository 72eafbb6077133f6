"""A worker whose replicas have moved, or have another release."""

import asyncio
from types import SimpleNamespace

import pytest

from hopfleet.coordinator import calls
from hopfleet.coordinator.config import Config, Worker, read_config
from hopfleet.coordinator.worker import _Worker
from hopfleet.core.release import RELEASE
from hopfleet.net import Role, Server
from tests.support.network import Switch
from tests.support.simulated_loop import simulate


@pytest.mark.parametrize(
    ("listed", "told", "running"),
    [("abc", "axy", "axy"), ("axy", "abc", "axy"), ("axc", "aby", "axy"), ("a", "axy", "axy")],
)
def test_it_finds_the_replicas_where_they_run_and_keeps_to_that_while_one_is_down(
    tmp_path, monkeypatch, listed, told, running
):
    text = 'credentials = "k"\ndata = "data"\n[job]\ntargets = "t"\nvantages = "v"\n'
    for name, host in zip("abc", listed, strict=False):
        text += f'[[replica]]\nname = "{name}"\nhost = "{host}"\n'
    (path := tmp_path / "fleet.toml").write_text(text)

    async def scenario():
        switch = Switch(0.01)
        monkeypatch.setattr(Config, "network", lambda _: switch.network("w", Role.WORKER))
        for host in running:
            (server := Server(switch.network(host))).handle(calls.JOIN, lambda *_: True)
            await server.listen(f"{host}:7400")
        worker = _Worker(read_config(path), Worker("w", "w:1", 0, 1), SimpleNamespace(pids=list))
        calling = asyncio.create_task(worker._call_all())
        briefing = calls.Briefing("a", None, None, [f"{at}:7400" for at in told], tuple("abc"))
        for turn in range(40):
            worker._count_with(briefing)
            await asyncio.sleep(0.5)
            if turn > 20:
                assert worker._config.addresses == [f"{at}:7400" for at in running]
                assert sum(worker._reached_by.values()) == 3
        switch.isolate(running[-1])
        for _ in range(40):
            worker._count_with(briefing)
            await asyncio.sleep(0.5)
            assert worker._config.addresses == [f"{at}:7400" for at in running]
        calling.cancel()

    simulate(scenario())


@pytest.mark.parametrize(
    ("release", "is_fit"), [("", False), ("0.5.1", False), (RELEASE, True), ("0.100.0", True)]
)
def test_it_saves_no_result_for_a_replica_that_could_not_build_a_map_of_it(
    tmp_path, monkeypatch, release, is_fit
):
    text = 'credentials = "k"\ndata = "data"\n[job]\ntargets = "t"\nvantages = "v"\n'
    (path := tmp_path / "fleet.toml").write_text(f'{text}[[replica]]\nname = "a"\nhost = "a"\n')

    async def scenario():
        monkeypatch.setattr(Config, "network", lambda _: Switch().network("w", Role.WORKER))
        children = SimpleNamespace(pids=list, failing=None)
        worker = _Worker(read_config(path), Worker("w", "w:1", 0, 1), children)
        return worker._report(calls.Briefing("a", None, release=release), None)

    assert simulate(scenario()).is_fit == is_fit
