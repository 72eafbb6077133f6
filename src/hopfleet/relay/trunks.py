"""A shard's end of the relays' trunks."""

from collections.abc import Callable
from functools import partial
from typing import TypeAlias

import msgspec

from hopfleet.core.probes import Ask, Grant
from hopfleet.net import Peer, Server
from hopfleet.relay.calls import TRUNK, Forwarded, Outbox, Post

_Grants: TypeAlias = list[Post[Grant]]

_decode = msgspec.msgpack.Decoder(Ask).decode


class Trunks:
    """Hands `receive` each Ask, with a way to send Grants back by the relay that it came through.

    An Ask that is malformed, or in another's name, is dropped.
    While the shard is not `in_office` it is silent, which sends the relays to its successor.
    """

    def __init__(
        self,
        server: Server,
        receive: Callable[[Ask, Callable[[Grant], None]], None],
        in_office: Callable[[], bool],
    ) -> None:
        self._receive, self._in_office = receive, in_office
        self._outboxes: dict[str, Outbox[Post[Grant]]] = {}
        server.handle_stream(TRUNK, self._hear)

    def flush(self) -> None:
        """Call after sending Grants."""
        for outbox in self._outboxes.values():
            outbox.flush()

    def _hear(self, batch: Forwarded, _: Peer, send: Callable[[_Grants], None]) -> None:
        if not self._in_office():
            return
        outbox = self._outboxes.setdefault(batch.relay, Outbox(send))
        outbox.send = send
        for post in batch.asks:
            try:
                ask = _decode(post.body)
            except (msgspec.DecodeError, UnicodeDecodeError):
                continue
            if ask.vantage == post.vantage:
                self._receive(ask, partial(_post, outbox, ask.vantage))
        if not batch.asks:
            send([])
        outbox.flush()


def _post(outbox: Outbox[Post[Grant]], vantage: str, grant: Grant) -> None:
    outbox.add(Post(vantage, grant, grant.spare_s), len(grant.probes))
