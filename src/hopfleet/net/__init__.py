"""Typed calls between the fleet's processes, over mutual TLS.

    GREET = Method("greet", str, str, callers={Role.AGENT})

    server = Server(TlsNetwork(coordinator_file(directory)))
    server.handle(GREET, lambda word, peer: f"{word}, {peer.name}")
    address = await server.listen()

    client = Client(TlsNetwork(agent_file(directory, "oslo")), address)
    answer = await client.call(GREET, "hello", timeout_s=1)

Agents import this package, so only `hopfleet.net.authority`, which issues the credentials, may
need more than msgspec.
"""

from hopfleet.net.client import Client
from hopfleet.net.identity import (
    PLANNERS,
    Peer,
    Role,
    agent_file,
    coordinator_file,
    etcd_file,
    operator_file,
)
from hopfleet.net.network import Network, TlsNetwork, join_address, split_address
from hopfleet.net.ports import free_addresses
from hopfleet.net.server import Server
from hopfleet.net.wire import Denied, Method, Refused, RpcError, Unavailable

__all__ = [
    "PLANNERS",
    "Client",
    "Denied",
    "Method",
    "Network",
    "Peer",
    "Refused",
    "Role",
    "RpcError",
    "Server",
    "TlsNetwork",
    "Unavailable",
    "agent_file",
    "coordinator_file",
    "etcd_file",
    "free_addresses",
    "join_address",
    "operator_file",
    "split_address",
]
