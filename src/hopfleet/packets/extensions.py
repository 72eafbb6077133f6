"""ICMP extensions (RFC 4884), for the MPLS label stack in them (RFC 4950)."""

import struct

from hopfleet.packets import wire

MAX_LABELS = 16

_LEAST_QUOTE_BYTES = 128
_OBJECT = struct.Struct("!HBB")
_LABEL_STACK = (1, 1)  # class and type


def quote_and_labels(message: bytes) -> tuple[bytes, tuple[int, ...]]:
    """What a Time Exceeded or Destination Unreachable quotes, and its labels, top first."""
    body, stated = message[8:], 8 * message[4]
    if stated >= _LEAST_QUOTE_BYTES and _is_extension(body[stated:], stated=True):
        return body[:stated], _labels(body[stated:])
    # Many routers state no length, or a wrong one, and pad the quote to 128 bytes.
    if _is_extension(guess := body[_LEAST_QUOTE_BYTES:], stated=False):
        return body[:_LEAST_QUOTE_BYTES], _labels(guess)
    return body, ()


def _is_extension(data: bytes, stated: bool) -> bool:
    """The checksum is optional, but a guessed offset has nothing else to vouch for it."""
    if len(data) < 4 or data[0] >> 4 != 2:
        return False
    return wire.word_sum(data) == 0 or (stated and data[2:4] == b"\0\0")


def _labels(extension: bytes) -> tuple[int, ...]:
    start = 4
    while start + _OBJECT.size <= len(extension):
        length, *kind = _OBJECT.unpack_from(extension, start)
        if length < _OBJECT.size or start + length > len(extension):
            break
        if tuple(kind) == _LABEL_STACK:
            count = min(length // 4 - 1, MAX_LABELS)
            entries = struct.unpack_from(f"!{count}I", extension, start + _OBJECT.size)
            return tuple(entry >> 12 for entry in entries)
        start += length
    return ()
