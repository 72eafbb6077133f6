"""An operator's line to a running fleet."""

import asyncio
import time
from collections.abc import Sequence
from contextlib import closing, suppress
from pathlib import Path

from hopfleet.coordinator import calls
from hopfleet.core.errors import HopfleetError
from hopfleet.net import Client, Method, TlsNetwork, Unavailable, operator_file
from hopfleet.net.wire import Reply, Request

PATIENCE_S = 15.0  # outlasts a change of leader
REACH_TIMEOUT_S = 3.0
ANSWER_TIMEOUT_S = 600.0  # reading 20 million targets takes minutes
RETRY_S = 0.25


class Operator:
    def __init__(self, coordinators: Sequence[str], credentials: Path) -> None:
        self._coordinators = coordinators
        self._network = TlsNetwork(operator_file(credentials))

    def ask(self, method: Method[Request, Reply], request: Request) -> Reply:
        """Ask the leader. The request is sent once, since it may not be safe to repeat."""
        return asyncio.run(self._ask(method, request))

    def wait_for_map(self, version: int) -> None:
        while True:
            with suppress(Unavailable):  # the leader failed while it answered
                status = self.ask(calls.FLEET_STATUS, None)
                if (status.version or 0) >= version:
                    return
                if status.problem and not (status.round and status.round.number <= version):
                    raise HopfleetError(status.problem)
            time.sleep(RETRY_S)

    async def _ask(self, method: Method[Request, Reply], request: Request) -> Reply:
        loop = asyncio.get_running_loop()
        deadline = loop.time() + PATIENCE_S
        answers: dict[str, str] = {}
        while loop.time() < deadline:
            for address in self._coordinators:
                with closing(Client(self._network, address)) as client:
                    try:
                        leads = await client.call(calls.LEADS, None, REACH_TIMEOUT_S)
                    except Unavailable as error:
                        answers[address] = str(error)
                        continue
                    if leads:
                        return await client.call(method, request, ANSWER_TIMEOUT_S)
                    answers[address] = f"{address} is up"
            await asyncio.sleep(RETRY_S)
        raise HopfleetError(f"the fleet has no leader: {'; '.join(answers.values())}")
