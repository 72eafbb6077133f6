"""IPv6 addresses, held everywhere as their 16 bytes in network order."""

import socket
from typing import TypeAlias

Address: TypeAlias = bytes

# A /64 link has tiny or self-assigned interface ids. Any in between belong to a pool.
POOL_HOSTS = range(16, 1 << 32)
BLOCK_BYTES = 6  # an operator numbers its routers from a few /48s

_IPV4_MAPPED = bytes(10) + b"\xff\xff"
_UNSPECIFIED = bytes(16)

MOST_SHARED = 1 << 20  # addresses; a round of 80,000 routers has half as many
_shared: dict[Address, Address] = {}


def shared(address: Address) -> Address:
    """One copy of each. Every decoded result and row brings its own, which planners would keep.
    A dictionary also finds its own key without reading it."""
    if len(_shared) >= MOST_SHARED:
        _shared.clear()
    return _shared.setdefault(address, address)


def parse(text: str) -> Address:
    """Raise ValueError unless `text` is an IPv6 address."""
    try:
        return socket.inet_pton(socket.AF_INET6, text)
    except OSError:
        raise ValueError(f"{text!r} is not an IPv6 address") from None


def text(address: Address) -> str:
    """The RFC 5952 form."""
    return socket.inet_ntop(socket.AF_INET6, address)


def share_a_link(a: Address, b: Address) -> bool:
    """Whether they look like the two ends of a /127, a /126 or a /64."""
    hosts = int.from_bytes(a[8:]), int.from_bytes(b[8:])
    in_pool = any(host in POOL_HOSTS for host in hosts)
    return a[:8] == b[:8] and (hosts[0] >> 2 == hosts[1] >> 2 or not in_pool)


def link_peers(address: Address) -> list[Address]:
    """The other end of its link, if that is a /127, or else has the hosts 1 and 2."""
    flips = (1, 3) if address[15] & 3 in (1, 2) else (1,)
    return [address[:15] + bytes([address[15] ^ flip]) for flip in flips]


def is_unique_local(address: Address) -> bool:
    return address[0] & 0xFE == 0xFC


def is_identity(address: Address) -> bool:
    """Whether the address names one router. Unrelated routers answer from the others."""
    if address[0] & 0xE0 == 0x20:  # global unicast
        return True
    link_local = address[0] == 0xFE and address[1] & 0xC0 == 0x80
    unspecific = address == _UNSPECIFIED or address.startswith(_IPV4_MAPPED)
    return not (link_local or unspecific or is_unique_local(address))
