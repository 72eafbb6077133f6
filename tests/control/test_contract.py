"""What both control stores promise."""

import asyncio
from contextlib import asynccontextmanager

import pytest

from hopfleet.control.embedded import EmbeddedStore, serve
from hopfleet.control.role_lease import RoleLeaseLost, claim, holders, wait_for_vacancy
from hopfleet.control.store import MAX_SWAP_BYTES, MAX_SWAP_KEYS
from hopfleet.net import Refused, TlsNetwork, coordinator_file, free_addresses
from hopfleet.net.authority import make_credentials
from tests.support.etcd import Cluster, eventually, needs_etcd


@asynccontextmanager
async def embedded(directory):
    make_credentials(directory)
    network, [address] = TlsNetwork(coordinator_file(directory)), free_addresses(1)
    server = asyncio.create_task(serve(directory / "db", network, address, fleet_stopped=True))
    store = EmbeddedStore(network, address)
    await eventually(lambda: store.swap({}, {}))
    yield store
    await store.close()
    server.cancel()


@asynccontextmanager
async def etcd(directory):
    async with Cluster(directory) as cluster:
        cluster.start()
        await cluster.settle()
        yield cluster.store


@pytest.fixture(scope="module", params=[embedded, pytest.param(etcd, marks=needs_etcd)])
def run(request, tmp_path_factory):
    with asyncio.Runner() as runner:
        backend = request.param(tmp_path_factory.mktemp("control"))
        store = runner.run(backend.__aenter__())
        yield lambda check: runner.run(check(store))
        runner.run(backend.__aexit__(None, None, None))


def contract(check):
    def test(run):
        run(check)

    return test


@contract
async def test_absent_and_empty_differ(store):
    assert await store.get("empty") is None
    assert not await store.swap({"empty": b""}, {"empty": b"x"})
    assert await store.swap({"empty": None}, {"empty": b""})
    assert await store.get("empty") == b""
    assert not await store.swap({"empty": None}, {"empty": b"x"})
    assert await store.swap({"empty": b""}, {"empty": None})
    assert await store.get("empty") is None
    assert await store.swap({"empty": None}, {})


@contract
async def test_a_swap_writes_all_or_nothing(store):
    assert await store.swap({}, {"s/a": b"1", "s/b": b"\x00\xff"})
    change = {"s/a": None, "s/c": b"3"}
    assert not await store.swap({"s/a": b"1", "s/b": b"2"}, change)
    assert await store.get_all("s/") == {"s/a": b"1", "s/b": b"\x00\xff"}
    assert await store.swap({"s/a": b"1", "s/b": b"\x00\xff"}, change)
    assert await store.get_all("s/") == {"s/b": b"\x00\xff", "s/c": b"3"}


@contract
async def test_prefixes_are_literal_and_listings_ordered(store):
    keys = ["p%/\U0010ffff", "p%/é", "p%/b", "p%/", "p%0", "px/a", "P%/a", "p%"]
    await store.swap({}, dict.fromkeys(keys, b"."))
    assert list(await store.get_all("p%/")) == ["p%/", "p%/b", "p%/é", "p%/\U0010ffff"]
    assert set(await store.get_all("")) >= set(keys)


@contract
async def test_racing_swaps_lose_no_update_and_readers_see_no_half(store):
    async def count():
        wins = 0
        while wins < 10:
            pair = await store.get_all("n/")
            assert pair["n/a"] == pair["n/b"]
            wins += await store.swap(pair, dict.fromkeys(pair, b"%d" % (int(pair["n/a"]) + 1)))

    await store.swap({}, {"n/a": b"0", "n/b": b"0"})
    await asyncio.gather(*(count() for _ in range(4)))
    assert await store.get("n/a") == b"40"


@contract
async def test_the_limits_can_be_reached_but_not_passed(store):
    keys = {f"many/{index}": b"" for index in range(MAX_SWAP_KEYS)}
    value = bytes(MAX_SWAP_BYTES - len("big"))
    assert await store.swap({}, keys)
    assert await store.swap({}, {"big": value})
    assert await store.get("big") == value
    for write in {**keys, "more": b""}, {"big": value + b"x"}, {"": b""}:
        with pytest.raises(Refused):
            await store.swap({}, write)


@contract
async def test_a_successor_fences_the_former_holder(store):
    vacancy = await wait_for_vacancy(store, "role")
    claims = await asyncio.gather(*(claim(store, vacancy, term_s=0.3) for _ in range(3)))
    [first] = filter(None, claims)
    assert await first.swap({}, {"fenced": b"first"})
    assert not await first.swap({"fenced": None}, {"fenced": b"again"})

    second = await claim(store, await wait_for_vacancy(store, "role"), "there")
    assert asyncio.get_running_loop().time() > first.authority_until
    assert (first.epoch, second.epoch) == (1, 2)
    assert (await holders(store))["role"].payload == "there"
    with pytest.raises(RoleLeaseLost):
        await first.swap({}, {"fenced": b"late"})
    assert await store.get("fenced") == b"first"
