"""Asking one of several servers, any of which may hang."""

import asyncio
from collections.abc import Awaitable, Callable
from typing import TypeVar

from hopfleet.control.store import TIMEOUT_S
from hopfleet.net import RpcError, Unavailable

HEDGE_S = 0.25  # a read that takes longer is also sent to the next server

S = TypeVar("S")
T = TypeVar("T")


async def first_answer(
    servers: list[S], read: Callable[[S], Awaitable[T]], failure: str
) -> tuple[S, T]:
    """Ask one after another without giving up on any. The one that answers then comes first."""
    answer: asyncio.Future[tuple[S, T]] = asyncio.get_running_loop().create_future()
    errors: dict[S, RpcError] = {}

    async def ask(server: S) -> None:
        while not answer.done():
            try:
                reply = await read(server)
            except RpcError as error:
                errors[server] = error
                await asyncio.sleep(HEDGE_S / 4)
            else:
                if not answer.done():
                    answer.set_result((server, reply))

    asking = []
    try:
        async with asyncio.timeout(TIMEOUT_S):
            for server in list(servers):
                if not answer.done():
                    asking.append(asyncio.create_task(ask(server)))
                    await asyncio.wait([answer], timeout=HEDGE_S)
            server, reply = await answer
    except TimeoutError:
        raise Unavailable("; ".join([failure, *map(str, errors.values())])) from None
    finally:
        for task in asking:
            task.cancel()
    servers.sort(key=lambda each: each != server)
    return server, reply
