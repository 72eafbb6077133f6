"""A machine whose own name is loopback to itself, as on Debian."""

import asyncio
import socket

import pytest

from hopfleet.api.backend import SavedMaps
from hopfleet.api.server import serving
from hopfleet.control import daemon
from hopfleet.net import Server, TlsNetwork, coordinator_file, free_addresses, split_address
from hopfleet.net.authority import make_credentials

NAME = "a.hopfleet.test"
ELSEWHERE = "127.0.0.9"  # stands for the address that other machines know it by


@pytest.fixture(autouse=True)
def debian_hosts(monkeypatch):
    resolve = socket.getaddrinfo
    monkeypatch.setattr(
        socket,
        "getaddrinfo",
        lambda host, *rest, **more: resolve("127.0.1.1" if host == NAME else host, *rest, **more),
    )


def is_reached(port):
    with socket.socket() as visitor:
        return visitor.connect_ex((ELSEWHERE, port)) == 0


def free_port():
    return split_address(free_addresses(1)[0])[1]


@pytest.mark.parametrize(
    ("host", "reached"), [(NAME, True), ("127.0.1.1", False), ("localhost", False)]
)
def test_only_a_name_of_the_machine_opens_its_other_addresses(tmp_path, host, reached):
    async def scenario():
        server = Server(TlsNetwork(coordinator_file(tmp_path)))
        await server.listen(f"{host}:{(port := free_port())}")
        assert is_reached(port) == reached
        server.close()

    make_credentials(tmp_path)
    asyncio.run(scenario())


def test_the_api_is_reached_too(tmp_path):
    async def scenario():
        async with serving(SavedMaps([]), f"{NAME}:{(port := free_port())}", tmp_path) as url:
            assert url.startswith("https:")
            assert is_reached(port)

    make_credentials(tmp_path)
    asyncio.run(scenario())


def test_and_so_is_etcd():
    assert asyncio.run(daemon._listen_url(f"{NAME}:7401")) == "https://0.0.0.0:7401"
