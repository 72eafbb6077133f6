"""An agent's own blocklist, against a replica whose inputs change and go back."""

import asyncio
from contextlib import closing
from types import SimpleNamespace

import msgspec
import pytest

from hopfleet.agent.guard import Guard
from hopfleet.coordinator.inputs import blocklists
from hopfleet.core.history import History
from hopfleet.core.job import Edition
from hopfleet.inputs import parse_prefix
from hopfleet.net import Client, Role, Server
from hopfleet.relay.calls import KEPT, Blocks
from tests.support.network import Switch
from tests.support.simulated_loop import simulate

PREFIXES = {name: parse_prefix(f"3fff:{name}::/32") for name in "abc"}
PREFIXES["*"] = parse_prefix("3fff::/20")


def live(path, edition, names, replaces=()):
    """One life of an agent under that blocklist: what it blocks, and what it reports as kept."""
    history, switch = History(revision=edition), Switch()
    blocks = Blocks(
        Edition(edition, replaces), msgspec.msgpack.encode([PREFIXES[n] for n in names])
    )

    async def run():
        view = SimpleNamespace(state=SimpleNamespace(history=history, latest_round=1))
        server = Server(switch.network("a"))
        lists = blocklists.Blocklists(view, lambda _: asyncio.sleep(0, blocks))
        lists.mount(server)
        address, guard = await server.listen("a:1"), Guard(path)
        relays = [Client(switch.network("oslo", Role.AGENT), each) for each in ("dead:1", address)]
        running = asyncio.create_task(guard.run(lambda: relays))
        guard.hear(history)
        while not guard.knows(history):
            await asyncio.sleep(0.01)
        await asyncio.sleep(0.3)  # one more try of the dead relay
        with closing(Client(switch.network("b"), address)) as leader:
            kept = await leader.call(KEPT, history)
        running.cancel()
        blocked = "".join(name for name in "abc" if PREFIXES[name].network in guard.blocked)
        return blocked, {(each.edition, str(each)) for each in kept}

    return asyncio.run(run())


@pytest.fixture
def path(tmp_path, monkeypatch):
    monkeypatch.setattr(blocklists, "PIECE_BYTES", 30)
    assert live(tmp_path / "agents/oslo", 2, "ab", (1,)) == ("ab", set())
    return tmp_path / "agents/oslo"


def test_a_lift_reaches_an_agent_that_missed_editions(path):
    assert live(path, 5, "c", (1, 2, 3, 4)) == ("c", set())


def test_a_forgotten_block_outlasts_later_editions_until_one_names_it(path):
    assert live(path, 1, "a") == ("ab", {(2, "3fff:b::/32")})
    assert live(path, 3, "c", (1,)) == ("bc", {(2, "3fff:b::/32")})
    assert live(path, 4, "c", (1, 3, 2)) == ("c", set())


def test_one_that_the_fleet_blocks_again_is_the_fleets_to_lift(path):
    assert live(path, 3, "*", (1,)) == ("abc", set())
    assert live(path, 4, "", (1, 3)) == ("", set())


def test_a_damaged_or_unwritable_file_stops_no_agent(path, caplog):
    path.write_bytes(path.read_bytes()[:-1] + b"\0")  # it would read as a /0
    assert live(path, 1, "a") == ("a", set())
    assert live(path / "under a file", 1, "a") == ("a", set())
    assert "damaged" in caplog.text and "will not outlast" in caplog.text


def test_a_write_that_failed_is_tried_again(tmp_path):
    async def run():
        (obstacle := tmp_path / "agents").touch()
        running = asyncio.create_task((guard := Guard(obstacle / "oslo")).run(list))
        guard.hear(History(editions=(7,)))
        await asyncio.sleep(10)
        obstacle.unlink()
        await asyncio.sleep(100)
        running.cancel()

    simulate(run())
    assert Guard(tmp_path / "agents" / "oslo").memory.edition == 7
