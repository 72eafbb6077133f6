"""An agent's own blocklist, against a replica whose inputs change and go back."""

import asyncio
from contextlib import closing
from functools import cache
from pathlib import Path
from tempfile import TemporaryDirectory
from types import SimpleNamespace

import msgspec
import pytest

from hopfleet.agent.guard import Guard
from hopfleet.coordinator import blocklists
from hopfleet.coordinator.seals import Seals
from hopfleet.core.history import History
from hopfleet.core.job import Edition
from hopfleet.inputs import parse_prefix
from hopfleet.net import Client, Role, Server
from hopfleet.net.authority import make_credentials
from hopfleet.relay.calls import BLOCKS, KEPT, Blocks
from tests.support.network import Switch
from tests.support.simulated_loop import simulate

PREFIXES = {name: parse_prefix(f"3fff:{name}::/32") for name in "abc"}
PREFIXES["*"] = parse_prefix("3fff::/20")


@cache
def seals_of(fleet):
    with TemporaryDirectory() as folder:
        make_credentials(Path(folder))
        return Seals(Path(folder), "blocklists")


def live(path, edition, names, replaces=(), beside=None, fleet="ours", disk=None):
    """One life of an agent under that blocklist: what it blocks, and what it reports as kept."""
    history, switch = History(revision=edition), Switch()
    blocks = Blocks(
        Edition(edition, replaces), msgspec.msgpack.encode([PREFIXES[n] for n in names])
    )

    async def run():
        view = SimpleNamespace(state=SimpleNamespace(history=history, latest_round=1))
        server = Server(switch.network("a"))
        seals = seals_of(fleet)
        lists = blocklists.Blocklists(view, lambda _: asyncio.sleep(0, blocks), seals, disk)
        lists.mount(server)
        address, guard = await server.listen("a:1"), Guard(path)
        relays = [Client(switch.network("oslo", Role.AGENT), each) for each in ("dead:1", address)]
        running = asyncio.create_task(guard.run(lambda: relays))
        guard.hear(history)
        if beside:
            (other := Guard(beside)).hear(history)
            beside_it = asyncio.create_task(other.run(lambda: relays[1:]))
            await asyncio.sleep(1)
            while guard.lacks(lists.forgotten):
                await asyncio.sleep(0.01)
            beside_it.cancel()
        while not guard.knows(history) or guard.lacks(lists.forgotten):
            await asyncio.sleep(0.01)
        await asyncio.sleep(0.3)  # one more try of the dead relay
        with closing(Client(switch.network("b"), address)) as leader:
            kept = await leader.call(KEPT, history)
        running.cancel()
        blocked = "".join(name for name in "abc" if PREFIXES[name].network in guard.blocked)
        return blocked, {(each.edition, str(each)) for each in kept}

    return (simulate if beside else asyncio.run)(run())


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


def test_an_agent_that_never_heard_of_it_gets_it_if_the_fleet_had_signed_it(path):
    assert live(None, 1, "a", beside=path)[0] == "ab"
    assert live(None, 1, "a", beside=path, fleet="another")[0] == "a"
    assert live(None, 3, "a", (1, 2), beside=path)[0] == "a"


def test_also_from_a_replica_that_has_restarted_since_unless_it_was_lifted(path, tmp_path):
    live(None, 1, "a", beside=path, disk=(disk := tmp_path / "forgotten"))
    assert live(None, 1, "a", disk=disk)[0] == "ab"
    assert live(None, 3, "a", (1, 2), disk=disk)[0] == "a"


def test_a_write_that_failed_is_tried_again(tmp_path):
    async def run():
        (obstacle := tmp_path / "agents").touch()
        running = asyncio.create_task((guard := Guard(obstacle / "oslo")).run(list))
        guard.hear(History(version=7))
        await asyncio.sleep(10)
        obstacle.unlink()
        await asyncio.sleep(100)
        running.cancel()

    simulate(run())
    assert Guard(tmp_path / "agents" / "oslo").memory.version == 7


def test_a_list_from_before_an_upgrade_gets_its_signature(tmp_path):
    async def run():
        switch, history = Switch(), History()
        blocks = Blocks(Edition(2), msgspec.msgpack.encode([PREFIXES["b"]]))
        old, new = Server(switch.network("a")), Server(switch.network("a"))
        old.handle(BLOCKS, lambda enquiry, _: None if enquiry.edition else blocks)
        view = SimpleNamespace(state=SimpleNamespace(history=history, latest_round=1))
        blocklists.Blocklists(view, lambda _: asyncio.sleep(0, blocks), seals_of("ours")).mount(new)
        relay, guard = Client(switch.network("oslo", Role.AGENT), "a:1"), Guard(tmp_path / "oslo")
        running = asyncio.create_task(guard.run(lambda: [relay]))
        guard.hear(history)
        for server in old, new:
            await server.listen("a:1")
            await asyncio.sleep(20)
            server.close()
        running.cancel()

    simulate(run())
    assert live(None, 1, "a", beside=tmp_path / "oslo")[0] == "ab"


def test_it_swaps_with_a_replica_that_was_added_later(monkeypatch):
    async def run():
        relays, asked = ["a"], set()
        monkeypatch.setattr(Guard, "_swap", lambda _, relay: asyncio.sleep(0, asked.add(relay)))
        running = asyncio.create_task((guard := Guard(None)).run(relays.copy))
        await asyncio.sleep(1)
        relays.append("b")
        await asyncio.sleep(10)
        assert guard.lacks([7])
        await asyncio.sleep(1)
        running.cancel()
        return asked

    assert simulate(run()) == {"a", "b"}
