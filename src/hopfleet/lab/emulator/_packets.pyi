def read_probe(packet: bytes, /) -> tuple[bytes, int, bytes, int, int, int] | None:
    """The source, Method, destination, flow label, first four transport bytes and hop limit.

    None unless it is a whole UDP, TCP, Echo Request or Packet Too Big with a valid checksum.
    """

def quote(probe: bytes, label: int, hop_limit: int, /) -> bytes:
    """As much of a probe as an error holds, with the flow label and hop limit that it came with."""

def icmpv6(
    source: bytes, probe: bytes, hop_limit: int, kind: int, code: int, body: bytes, /
) -> bytes:
    """A whole packet to the probe's sender. `body` starts right after the checksum."""
