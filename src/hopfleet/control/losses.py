"""The operator's word that some replicas are not coming back, so that the rest need not wait."""

import asyncio
import logging
import math

from hopfleet.net import Method, Peer, Role, Server

VALID_S = 10.0  # so that it never covers a later outage. The command repeats it

LOST = Method("replica.lost", frozenset[str], type(None), callers={Role.COORDINATOR, Role.OPERATOR})

log = logging.getLogger(__name__)


class Losses:
    def __init__(self) -> None:
        self._names, self._until = frozenset[str](), -math.inf

    def mount(self, server: Server) -> None:
        server.handle(LOST, self._hear)

    @property
    def names(self) -> frozenset[str]:
        return self._names if asyncio.get_running_loop().time() < self._until else frozenset()

    def _hear(self, names: frozenset[str], _: Peer) -> None:
        if names != self.names:
            log.warning("the operator says that %s will not return", ", ".join(sorted(names)))
        self._names, self._until = names, asyncio.get_running_loop().time() + VALID_S
