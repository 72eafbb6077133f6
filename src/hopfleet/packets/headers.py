"""The chain of extension headers between an IPv6 header and its transport (RFC 8200, section 4)."""

from typing import NamedTuple

from hopfleet.core.addresses import Address
from hopfleet.packets import wire

_ROUTING, _AUTHENTICATION = 43, 51
# Hop-by-hop and destination options, mobility, HIP, Shim6 and the two for experiments (RFC 7045).
_EXTENSIONS = frozenset({0, 60, 135, 139, 140, 253, 254, _ROUTING, _AUTHENTICATION, wire.FRAGMENT})
_SOURCE_ROUTES, _RPL_ROUTE, _SEGMENT_ROUTE = (0, 2), 3, 4  # routing types
UNNAMED: Address = bytes(16)  # a destination that only the routers of its network can read


class Chain(NamedTuple):
    protocol: int
    start: int  # of the transport header; past the packet's end if that is cut short
    fragment: bytes  # the Fragment header, if any
    destination: Address  # the final one


def read_chain(packet: bytes) -> Chain:
    protocol, start, fragment, destination = packet[6], wire.HEADER_BYTES, b"", packet[24:40]
    while protocol in _EXTENSIONS:
        header = packet[start : start + 8]
        if len(header) < 8:
            return Chain(protocol, start + 8, fragment, destination)
        size = 8 + header[1] * (4 if protocol == _AUTHENTICATION else 8)
        if protocol == wire.FRAGMENT:
            if int.from_bytes(header[2:4]) >> 3:
                break  # only the first fragment has a transport header
            size, fragment = 8, header
        elif protocol == _ROUTING:
            destination = _final_destination(packet[start : start + size], destination)
        protocol, start = header[0], start + size
    return Chain(protocol, start, fragment, destination)


def _final_destination(route: bytes, current: Address) -> Address:
    """While a packet follows a routing header, its destination field holds only the next stop."""
    kind, stops_left, stops = route[2], route[3], route[8:]
    final = current
    if kind == _SEGMENT_ROUTE:  # RFC 8754, 5.4: listed from the last to the first
        final = stops[:16]
    elif kind in _SOURCE_ROUTES and stops_left:
        final = stops[-16:]
    elif kind == _RPL_ROUTE and stops_left:  # RFC 6554: it omits the bytes that they share
        shared, padding = route[4] & 0xF, route[5] >> 4
        final = current[:shared] + stops[: len(stops) - padding][shared - 16 :]
    elif stops_left:  # such as a compact one (RFC 9631), which numbers its stops
        final = UNNAMED
    return final if len(final) == len(current) else current
