"""Holding a port ahead of its server."""

import socket

from hopfleet.net import split_address


def reserve(address: str) -> socket.socket:
    """Bind without listening. Our server may use the port, and the kernel picks it for no other.

    Raise OSError if something is listening there already.
    """
    family, *_, place = socket.getaddrinfo(*split_address(address), type=socket.SOCK_STREAM)[0]
    held = socket.socket(family)
    held.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
    try:
        held.bind(place)
    except OSError:
        held.close()
        raise
    return held
