MAX_PACKET_BYTES: int

def receive(socket: int, most: int, /) -> list[tuple[bytes, int]]:
    """The first waiting packets, each with its SO_TIMESTAMPNS in nanoseconds."""

class Pacer:
    """Sends packets from a thread of its own. Times are on CLOCK_BOOTTIME.

    No packet leaves after its deadline, even if the process is paused just after it read the clock.
    Delay after the system call has begun is not covered.
    """

    bell: int
    """Readable once a packet has failed, or `ring_after` can be taken, and as `ring` says."""

    def __init__(self, socket: int, ring_after: int, receiver: int = ..., /) -> None: ...
    def add(self, ticket: int, packet: bytes, to: bytes, at: float, deadline: float, /) -> None:
        """`to` is a `struct sockaddr`."""

    def ring(self, at: float, listen_at: float, /) -> None:
        """From `at` on, and from `listen_at` on while the receiver has a packet.

        Both hold until the next call.
        """

    def take(self) -> list[tuple[int, float, int]]:
        """Each finished packet's ticket, when it left, and 0 or an errno: ETIME if too late."""

    def close(self) -> None: ...
