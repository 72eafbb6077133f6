"""The control store as a worker has it: through any replica, and with fewer rights.

etcd knows no roles, so a worker gets no certificate for it.
"""

import re
from collections.abc import Callable, Sequence

from hopfleet.control.embedded import MAX_LISTING_BYTES, Swap
from hopfleet.control.hedging import first_answer
from hopfleet.control.store import TIMEOUT_S, ControlStore, Prefix, Values, each_prefix
from hopfleet.net import Client, Denied, Method, Network, Peer, Role, Server, Unavailable

_WRITABLE = re.compile(r"tenure/(holder|beat)/(keeper|shard)(-\d{1,3})?")
_NOBODY = "no replica with the control store answered"

_READY = Method("proxy.ready", type(None), type(None), callers={Role.WORKER})
_READ = Method(
    "proxy.read", list[str], dict[str, bytes], callers={Role.WORKER}, max_bytes=MAX_LISTING_BYTES
)
_SWAP = Method("proxy.swap", Swap, bool, callers={Role.WORKER})


class ProxiedStore:
    """A `ControlStore`. The replicas are tried in the order given."""

    def __init__(self, network: Network, replicas: Sequence[str]) -> None:
        self._clients = [Client(network, address) for address in replicas]

    async def get(self, key: str) -> bytes | None:
        return (await self.get_all(key)).get(key)

    async def get_all(self, prefix: Prefix) -> dict[str, bytes]:
        _, records = await first_answer(
            self._clients, lambda each: each.call(_READ, each_prefix(prefix), TIMEOUT_S), _NOBODY
        )
        return dict(records)

    async def swap(self, expect: Values, write: Values) -> bool:
        """It must not be repeated, so a replica that is likely to make it is found first."""
        client, _ = await first_answer(
            self._clients, lambda each: each.call(_READY, None, TIMEOUT_S), _NOBODY
        )
        return await client.call(_SWAP, Swap(dict(expect), dict(write)), TIMEOUT_S)

    async def close(self) -> None:
        for client in self._clients:
            client.close()


def mount_proxy(server: Server, control: ControlStore, answers: Callable[[], bool]) -> None:
    """`answers` says whether the store has done so lately."""

    def check(*_: object) -> None:
        if not answers():
            raise Unavailable("the control store has not answered lately")

    async def swap(request: Swap, _: Peer) -> bool:
        if not all(value and _WRITABLE.fullmatch(key) for key, value in request.write.items()):
            raise Denied("a worker may hold a shard or the keeper, and write nothing else")
        return await control.swap(request.expect, request.write)

    server.handle(_READY, check)
    server.handle(_READ, lambda prefixes, _: control.get_all(tuple(prefixes)))
    server.handle(_SWAP, swap)
