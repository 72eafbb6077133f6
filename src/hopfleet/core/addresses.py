"""IPv6 addresses, held everywhere as their 16 bytes in network order."""

import socket
from typing import TypeAlias

Address: TypeAlias = bytes

_IPV4_MAPPED = bytes(10) + b"\xff\xff"
_UNSPECIFIED = bytes(16)


def parse(text: str) -> Address:
    """Raise ValueError unless `text` is an IPv6 address."""
    try:
        return socket.inet_pton(socket.AF_INET6, text)
    except OSError:
        raise ValueError(f"{text!r} is not an IPv6 address") from None


def text(address: Address) -> str:
    """The RFC 5952 form."""
    return socket.inet_ntop(socket.AF_INET6, address)


def is_identity(address: Address) -> bool:
    """Whether the address names one router. Unrelated routers answer from the others."""
    link_local = address[0] == 0xFE and address[1] & 0xC0 == 0x80
    return not (link_local or address == _UNSPECIFIED or address.startswith(_IPV4_MAPPED))
