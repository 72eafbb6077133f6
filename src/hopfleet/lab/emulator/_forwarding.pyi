from hopfleet.lab.emulator.tables import Table

class Forwarder:
    def __init__(self, *tables: Table) -> None: ...
    def walk(
        self,
        vantage: int,
        target: bytes,
        protocol: int,
        label: int,
        ports: int,
        hop_limit: int,
        nonce: int,
        trail: list[tuple[int, int, int, float]] = ...,
        /,
    ) -> tuple[int, int, int, int, float, int, int, int, int, int] | None:
        """Forward one packet. None means that it has no route.

        Gives the Stop, the router, its answering interface, the hop, the delay, the prefix's Fate
        (at its last hop only) and code, the flow label and hop limit on arrival, and the Filters
        that it passed. Appends each hop's router, answering interface, edge and delay to `trail`.
        """

    def steps(self, edge: int, prefix: int, region: int, /) -> list[tuple[int, int]]:
        """Each (answering interface, next edge or -1) that some flow takes after `edge`."""

    def spread(
        self,
        prefix: int,
        region: int,
        to_border: bool,
        queue: Table,
        count: int,
        slots: Table,
        marks: Table,
        /,
    ) -> int:
        """Follow every flow toward `prefix` from the first `count` edges in `queue`.

        Sets `marks[slots[edge] + n]` when the far router's nth interface answers for an edge. With
        `to_border`, it moves the edges into the origin AS to the queue's front and counts them.
        """

    def locate(self, address: bytes, /) -> tuple[int, int]:
        """The prefix and the interface that have this address, or -1."""

    def lacks(self, vantage: int, prefix: int, /) -> bool:
        """Whether the vantage's provider has no route to the prefix."""
