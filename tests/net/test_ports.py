import socket

import pytest

from hopfleet.net import free_addresses, split_address


def test_a_free_address_is_held_for_its_server():
    (address,) = map(split_address, free_addresses(1))
    with socket.socket() as other, pytest.raises(OSError, match="in use"):
        other.bind(address)
    with socket.create_server(address), socket.create_connection(address) as client:
        assert client.getpeername() == address
