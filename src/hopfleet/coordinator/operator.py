"""An operator's line to a running fleet."""

import asyncio
import time
from collections.abc import Callable, Sequence
from contextlib import ExitStack, closing, suppress
from functools import cache
from pathlib import Path

from hopfleet.coordinator import calls
from hopfleet.coordinator.detours import Route
from hopfleet.core.errors import HopfleetError
from hopfleet.core.orders import SAFE_TO_REPEAT, Command, Order
from hopfleet.net import Method, RpcError, TlsNetwork, Unavailable, operator_file
from hopfleet.net.wire import Reply, Request

PATIENCE_S = 15.0  # outlasts a change of leader
REACH_TIMEOUT_S = 3.0
ANSWER_TIMEOUT_S = 600.0  # reading 20 million targets takes minutes
RETRY_S = 0.25
REFERRAL_S = 1.0  # without a leader, after which a follower is asked who leads


class Operator:
    def __init__(self, coordinators: Sequence[str], credentials: Path) -> None:
        self._coordinators = coordinators
        self._network = TlsNetwork(operator_file(credentials))

    def ask(self, method: Method[Request, Reply], request: Request) -> Reply:
        """Ask the leader. If it fails in mid-call, what is safe to repeat goes to the next."""
        return asyncio.run(self._ask(method, request))

    def wait_for_map(self, version: int, is_kept: Callable[[], bool] = lambda: False) -> None:
        """`is_kept` looks for it on disk, for a fleet that stops once it has published."""

        async def look() -> None:
            while not is_kept():
                await asyncio.sleep(RETRY_S)

        async def wait() -> None:
            tasks = map(asyncio.create_task, (self._until_map(version), look()))
            await next(asyncio.as_completed(list(tasks)))

        asyncio.run(wait())

    async def _until_map(self, version: int) -> None:
        while True:
            with suppress(Unavailable):  # the leader failed while it answered
                status = await self._ask(calls.FLEET_STATUS, None)
                if (status.version or 0) >= version or status.side_version == version:
                    return
                if not (status.round and status.round.number <= version):
                    raise HopfleetError(status.problem or f"round {version} ended without a map")
            await asyncio.sleep(RETRY_S)

    async def _ask(self, method: Method[Request, Reply], request: Request) -> Reply:
        with ExitStack() as stack:

            @cache
            def route_to(address: str) -> Route:
                route = Route(self._network, address, self._coordinators)
                return stack.enter_context(closing(route))

            clients = list(map(route_to, self._coordinators))
            deadline = time.monotonic() + 2 * PATIENCE_S
            while True:
                leader = await _find_leader(clients, route_to)
                call = asyncio.create_task(leader.call(method, request, ANSWER_TIMEOUT_S))
                others = [each for each in clients if each is not leader]
                try:
                    return await _unless_deposed(call, leader, others, route_to)
                except Unavailable as error:
                    command = request.command if isinstance(request, Order) else request
                    if isinstance(command, Command) and command not in SAFE_TO_REPEAT:
                        raise Unavailable(
                            f"{error}; `hopfleet status` shows what was done"
                        ) from None
                    if time.monotonic() > deadline:
                        raise
                await asyncio.sleep(RETRY_S)


async def _unless_deposed(
    call: "asyncio.Task[Reply]",
    leader: Route,
    others: Sequence[Route],
    route_to: Callable[[str], Route],
) -> Reply:
    """A leader that is frozen or cut off never answers."""

    async def until_deposed() -> None:
        while True:
            await asyncio.sleep(1.0)
            if await _find_leader([leader, *others], route_to) is not leader:
                raise Unavailable(f"{leader.address} stopped leading before it answered")

    watch = asyncio.create_task(until_deposed())
    try:
        await asyncio.wait([call, watch], return_when=asyncio.FIRST_COMPLETED)
        if not call.done():
            watch.result()
        return call.result()
    finally:
        call.cancel()
        watch.cancel()


async def _find_leader(clients: Sequence[Route], route_to: Callable[[str], Route]) -> Route:
    """It need not be among `clients`, if one of them can name it."""
    answers = {client.address: f"{client.address} does not answer" for client in clients}

    async def leads(client: Route) -> bool:
        return await client.call(calls.LEADS, None, REACH_TIMEOUT_S)

    async def until_one_is_named(client: Route) -> Route:
        while True:
            await asyncio.sleep(REFERRAL_S)
            with suppress(RpcError):
                status = await client.call(calls.FLEET_STATUS, None, PATIENCE_S)
                for named in (
                    route_to(r.address) for r in status.replicas if r.leader and r.address
                ):
                    await named.find_way()
                    if await leads(named):
                        return named

    async def until_it_leads(client: Route) -> Route:
        await client.find_way()
        while True:
            try:
                if await leads(client):
                    return client
                answers[client.address] = f"{client.address} is up"
            except Unavailable as error:
                answers[client.address] = str(error)
            await asyncio.sleep(RETRY_S)

    ways = until_it_leads, until_one_is_named
    asking = [asyncio.create_task(way(client)) for way in ways for client in clients]
    try:
        return await next(asyncio.as_completed(asking, timeout=PATIENCE_S))
    except TimeoutError:
        said = "; ".join(answers.values())
        if 0 < sum(each.endswith(" is up") for each in answers.values()) < len(answers):
            said += ". If a replica is gone for good, see `hopfleet lost --help`"
        raise HopfleetError(f"the fleet has no leader: {said}") from None
    finally:
        for task in asking:
            task.cancel()
