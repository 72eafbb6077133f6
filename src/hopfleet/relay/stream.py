"""The calling end of a line or a trunk."""

import asyncio
import logging
from collections.abc import Callable
from typing import Generic

from hopfleet.net import Client, Method, RpcError
from hopfleet.net.wire import Reply, Request
from hopfleet.relay.calls import PING_S, SILENT_S

RETRY_S = 0.1
TRIP_STEP_S = 0.05  # a smaller change may be a delayed acknowledgement, and moves no route

log = logging.getLogger(__name__)


class Stream(Generic[Request, Reply]):
    """Stays connected for as long as `run` runs, and knows whether the other end answers.

    A connection outlives silence. If a slow server were answered with new handshakes, it would
    never have time for anything else again.
    """

    def __init__(
        self,
        method: Method[Request, Reply],
        ping: Request,
        hear: Callable[[Reply], None],
        changed: Callable[[], None] = lambda: None,
    ) -> None:
        self.answers = False
        self.trip_s = 0.0  # the network's round trip, roughly
        self.error: RpcError | None = None  # that ended the last connection
        self._method, self._ping, self._hear, self._changed = method, ping, hear, changed
        self._send: Callable[[Request], None] | None = None
        self._connected = False
        self._unanswered = 0  # pings since the last reply
        self._loop = asyncio.get_running_loop()

    def send(self, request: Request) -> None:
        """It is lost if there is no connection."""
        if self._send and self._connected:
            self._send(request)

    async def run(self, client: Client) -> None:
        self.error, self._client = None, client
        while True:
            self._send, ended = client.stream(self._method, self._listen)
            self._send(self._ping)
            self._timer = self._loop.call_later(PING_S, self._turn)
            try:
                await ended
            except RpcError as error:
                log.debug("%s", error)
                self.error = error
                self._changed()
            finally:
                self._timer.cancel()
                self._send, self._connected = None, False
                self._set(False)
            await asyncio.sleep(RETRY_S)

    def _turn(self) -> None:
        """Silence is counted in pings, so that our own pause is not taken for theirs."""
        if self._send:
            self._send(self._ping)
        self._unanswered += 1
        if self._unanswered * PING_S >= SILENT_S:
            self._set(False)
        self._turn_after(PING_S)

    def _turn_after(self, seconds: float) -> None:
        self._timer.cancel()
        self._timer = self._loop.call_later(seconds, self._turn)

    def _listen(self, reply: Reply) -> None:
        self._connected, self._unanswered = True, 0
        if self._timer.when() < self._loop.time() + PING_S:  # so a busy line never wakes for it
            self._turn_after(2 * PING_S)
            if abs((trip_s := self._client.round_trip_s or 0.0) - self.trip_s) > TRIP_STEP_S:
                self.trip_s = trip_s
                self._changed()
        self._hear(reply)
        if not self.answers:
            self._set(True)

    def _set(self, answers: bool) -> None:
        if answers != self.answers:
            self.answers = answers
            self._changed()
