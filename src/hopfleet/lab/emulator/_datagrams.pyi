"""A peer is its IPv4 address, shifted left by 16 bits, and its port."""

def receive(epoll: int, /) -> list[tuple[bytes, int, float]]:
    """Waiting datagrams, with their peers and the Unix time when the kernel got them.

    It takes at most 64 from each socket, so that a flood cannot hold up the replies.
    """

class Outbox:
    """Datagrams that wait for their time. Those due together leave in the order of `put`."""

    def __init__(self, socket: int, /) -> None: ...
    def __len__(self) -> int: ...
    @property
    def due_s(self) -> float:
        """Of the first, or infinity."""

    def put(self, due_s: float, data: bytes, peer: int, /) -> None: ...
    def send_due(self, now_s: float, /) -> int:
        """Return how many the kernel refused."""
