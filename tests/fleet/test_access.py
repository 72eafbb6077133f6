"""Tokens and agents are let in and shut out of a deployed fleet, which remembers it."""

import asyncio
import shutil
from contextlib import closing, suppress

from hopfleet import net
from hopfleet.client import Client
from hopfleet.coordinator.config import read_config
from hopfleet.net import TlsNetwork, Unavailable
from hopfleet.relay.calls import HELLO, Hello
from tests.support.deployment import CONFIG, Deployment


def test_a_revocation_takes_hold_and_outlasts_a_restart(site, monkeypatch, capfd):
    def alive():
        return [agent.name for agent in Client(api).status().agents if agent.alive]

    fleet = Deployment(site, "abc", "embedded", every_hours=0, rate=2)
    api = fleet.apis["b"]
    fleet.until_up()
    monkeypatch.setenv(
        "HOPFLEET_TOKEN", site.run("access", "grant", "noc", "--scope=operate", CONFIG)
    )
    assert "already" in site.run("access", "grant", "noc", CONFIG, status=1)
    assert site.run("round", "start", f"--api={api}") == "Round 1 has started.\n"
    site.eventually(lambda: len(alive()) == 3)

    site.run("access", "revoke", "noc", CONFIG)
    site.run("access", "revoke", "--agent=v001", CONFIG)
    site.eventually(lambda: alive() == ["v000", "v002"])
    fleet.stop()
    fleet.start()
    fleet.until_up()
    assert "needs a token" in site.run("round", "pause", f"--api={api}", status=2)
    site.eventually(lambda: alive() == ["v000", "v002"])
    assert site.run("access", CONFIG).count(" revoked ") == 2
    site.run("access", "grant", "--agent=v001", CONFIG)
    site.eventually(lambda: len(alive()) == 3)

    log = capfd.readouterr().err
    assert "token noc at 127.0.0.1 asked to start" in log
    assert "with operator.pem revoked agent v001" in log
    assert "v001 is revoked" in log


def test_machines_without_the_list_of_leaked_files_refuse_them_too(site):
    def is_served(address):
        async def call():
            network = TlsNetwork(root / "leaked" / "agents" / "v000.pem")
            with closing(net.Client(network, address)) as client, suppress(Unavailable):
                return await client.call(HELLO, Hello("1")) is None

        return asyncio.run(call())

    fleet, root = Deployment(site, "a", "embedded", every_hours=0), site.directory
    shutil.copytree(root / "credentials", root / "leaked")
    replica = read_config(root / "fleet.toml").replica("a").address
    site.eventually(lambda: is_served(replica))
    site.run("credentials", "credentials", "--revoke=agents/v000.pem", "--revoke=read.token")
    fleet.stop()
    fleet.start()
    fleet.until_up()
    site.run("backup", CONFIG, "--out=backup")
    fleet.stop()
    (root / "credentials" / "revoked.txt").unlink()
    shutil.rmtree(root / "data")
    site.run("restore", "backup", CONFIG, "--name=a")
    fleet.start()
    fleet.confirm()
    fleet.start_worker("x")
    (worker,) = fleet.until(lambda status: status.workers).workers
    assert not is_served(replica) and not is_served(worker.address)
