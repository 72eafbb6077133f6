"""A shard's end of the relays' trunks."""

from collections.abc import Callable
from functools import partial
from typing import TypeAlias

from hopfleet.core.probes import Ask, Grant
from hopfleet.net import Peer, Server
from hopfleet.relay.calls import TRUNK, Forwarded, Outbox

_Grants: TypeAlias = list[tuple[str, Grant]]


class Trunks:
    """Hands `receive` each Ask, with a way to send Grants back by the relay that it came through.

    While the shard is not `in_office` it is silent, which sends the relays to its successor.
    """

    def __init__(
        self,
        server: Server,
        receive: Callable[[Ask, Callable[[Grant], None]], None],
        in_office: Callable[[], bool],
    ) -> None:
        self._receive, self._in_office = receive, in_office
        self._outboxes: dict[str, Outbox[tuple[str, Grant]]] = {}
        server.handle_stream(TRUNK, self._hear)

    def flush(self) -> None:
        """Call after sending Grants."""
        for outbox in self._outboxes.values():
            outbox.flush()

    def _hear(self, post: Forwarded, _: Peer, send: Callable[[_Grants], None]) -> None:
        if not self._in_office():
            return
        outbox = self._outboxes.setdefault(post.relay, Outbox(send))
        outbox.send = send
        for ask in post.asks:
            self._receive(ask, partial(_post, outbox, ask.vantage))
        if not post.asks:
            send([])
        outbox.flush()


def _post(outbox: Outbox[tuple[str, Grant]], vantage: str, grant: Grant) -> None:
    outbox.add((vantage, grant), len(grant.probes))
