"""Holding a port ahead of its server."""

import atexit
import socket

from hopfleet.core.errors import InputError
from hopfleet.net.network import LOOPBACK, join_address, listen_host, split_address


def reserve(address: str) -> socket.socket:
    """Bind without listening. Our server may use the port, and the kernel picks it for no other.

    Raise OSError if something is listening there already.
    """
    host, port = split_address(address)
    family, *_, place = socket.getaddrinfo(
        listen_host(host) or host, port, type=socket.SOCK_STREAM
    )[0]
    held = socket.socket(family)
    held.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
    try:
        held.bind(place)
    except OSError:
        held.close()
        raise
    return held


def free_addresses(count: int) -> list[str]:
    """Loopback addresses for servers to come, reserved for as long as this process lives."""
    held = [reserve(f"{LOOPBACK}:0") for _ in range(count)]
    for each in held:
        atexit.register(each.close)
    return [join_address(*each.getsockname()) for each in held]


def check_free(address: str, label: str) -> None:
    """Refuse now an address that a child would fail to listen on. `label` opens the message."""
    try:
        reserve(address).close()
    except OSError as error:
        raise InputError(f"{label} {address}: {error.strerror}") from None
