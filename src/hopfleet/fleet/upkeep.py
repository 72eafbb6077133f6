"""`hopfleet backup`, `restore`, `retire`, `lost` and `grow`."""

import asyncio
import os
import shutil
import tempfile
import time
from collections.abc import Callable, Collection, Iterable
from contextlib import ExitStack, closing, suppress
from functools import reduce
from operator import or_
from pathlib import Path

from hopfleet.control.losses import LOST
from hopfleet.coordinator import calls
from hopfleet.coordinator.config import API_SUFFIX, STORE, Config
from hopfleet.coordinator.operator import Operator
from hopfleet.coordinator.replicas import stored_set
from hopfleet.coordinator.replicas.greetings import ANSWER_S, INTRODUCE
from hopfleet.coordinator.replicas.growth import INVITE
from hopfleet.coordinator.replicas.roster import GREET_S
from hopfleet.coordinator.replicas.stored_set import left_out, owners, read_list
from hopfleet.core import durable
from hopfleet.core.errors import HopfleetError, InputError
from hopfleet.core.staging import new_directory
from hopfleet.fleet.services import CONTROL_SUFFIX
from hopfleet.fleet.supervisor import exclusive
from hopfleet.net import Client, Network, Refused, RpcError, TlsNetwork, Unavailable, operator_file
from hopfleet.store.backups import (
    CONTENTS,
    Contents,
    checked,
    checked_copy,
    copy_store,
    write_contents,
)
from hopfleet.store.disk import SEGMENTS, Disk, mark_restored, read_marks
from hopfleet.store.marks import Marks

LOST_S = 90.0  # for the replicas that are left to come up

_INSIDE = Path("replica", STORE)  # as in `data`, so that --state reads a backup's maps


def back_up(network: Network, addresses: list[str], out: Path) -> Contents:
    with new_directory(out) as staged:
        contents = asyncio.run(copy_store(network, addresses, staged / _INSIDE))
        write_contents(staged / _INSIDE, contents)
    durable.sync(out.absolute().parent)
    return contents


def check_backup(backup: Path) -> Contents:
    store, check = _store_in(backup)
    return check(store)


def _store_in(backup: Path) -> tuple[Path, Callable[[Path], Contents]]:
    """And how to check it. It may be a copy of a replica's store."""
    if (backup / SEGMENTS).is_dir() and not (backup / CONTENTS).exists():
        return backup, checked_copy
    return backup / _INSIDE, checked


def restore(
    backup: Path, config: Config, name: str, gone: Collection[str] = ()
) -> tuple[Contents, Path | None]:
    """Also return where the earlier data is now, if there was any.

    That includes whatever `data` holds of replicas that the restore removes or renames.
    Any other that it leaves out must be `gone`, on the operator's word.
    """
    config.replica(name)
    source, check = _store_in(backup)
    check(source)
    durable.make_folder(config.data)
    home, names = config.data / name, config.names
    outdated = {name} | {
        each
        for each in owners(config)
        if each not in names or read_list(config, each) not in (None, names)
    }
    with ExitStack() as stack:
        for owner in outdated:
            stack.enter_context(exclusive(config.data / f"{owner}.lock"))
        stores = source, *map(config.store_dir, outdated)
        others = {pair for each in stores for pair in left_out(config, read_marks(each))}
        here = {*outdated, *(path.name for path in config.data.glob("*.replaced-*/*"))}
        _check_gone(config, others, {*gone, *here.difference(names)})
        at = stack.enter_context(tempfile.TemporaryDirectory(dir=config.data))
        contents = check(store := shutil.copytree(source, Path(at) / _INSIDE))
        (store / CONTENTS).unlink(missing_ok=True)
        mark_restored(store)
        set_aside = config.data.glob(f"{name}.replaced-*/*/{STORE}")  # as by one that was cut short
        since = (read_marks(each).legacy for each in (*map(config.store_dir, outdated), *set_aside))
        marks = reduce(or_, since, read_marks(store))
        if not marks.is_restored:  # the first two releases knew no generations
            marks |= Marks(gone_back=marks.next_restore())
        asyncio.run(Disk(store).remember(marks))
        os.sync()
        folders = (owner + end for owner in outdated for end in (CONTROL_SUFFIX, API_SUFFIX, ""))
        earlier = [path for each in folders if (path := config.data / each).exists()]
        aside = (
            Path(tempfile.mkdtemp(prefix=f"{name}.replaced-", dir=config.data)) if earlier else None
        )
        for each in earlier if aside else ():
            shutil.move(each, str(aside))
        store.parent.rename(home)
    durable.sync(config.data)
    return contents, aside


def _check_gone(config: Config, others: Collection[tuple[str, str]], gone: Collection[str]) -> None:
    """Most of them could run on as a second fleet, and spend every budget once more."""

    async def runs(name: str, address: str) -> bool:
        with closing(Client(config.network(), address)) as client, suppress(RpcError):
            return (await client.call(INTRODUCE, None, ANSWER_S)).name == name
        return False

    async def running() -> list[tuple[str, str]]:
        answers = await asyncio.gather(*(runs(*each) for each in others))
        return [each for each, is_running in zip(others, answers, strict=True) if is_running]

    def listed(pairs: Iterable[tuple[str, str]]) -> str:
        return ", ".join(f"{name} at {address}" for name, address in sorted(pairs))

    if alive := asyncio.run(running()):
        raise InputError(
            f"the old fleet still runs, with {listed(alive)}. Stop each, "
            "and run `hopfleet retire --name NAME` on its machine"
        )
    if unknown := [each for each in others if each[0] not in gone]:
        raise InputError(
            f"{config.source} leaves out {listed(unknown)}, which could run on as a second fleet. "
            "Run `hopfleet retire --name NAME` on the machine of each, and give --retired NAME "
            "here. Give --lost NAME for one whose machine will never start again"
        )


def retire(config: Config, name: str) -> None:
    if name not in owners(config):
        raise InputError(f"{config.data} has no data of a replica {name}: is this its machine?")
    with exclusive(config.data / f"{name}.lock"):
        stored_set.retire(config, name, f"replica {name} has been retired for a restore")


def go_without(config: Config, names: frozenset[str]) -> None:
    """Tell the others until they are up, since the word lasts only for seconds."""
    lost = [config.replica(name) for name in sorted(names)]
    if 2 * len(lost) >= len(config.replicas):
        raise InputError("no majority would be left: restore a backup")
    if config.control == "embedded" and config.replicas[0] in lost:
        raise InputError(f"{config.names[0]} runs the control store: start it on an empty disk")
    network = TlsNetwork(operator_file(config.credentials))
    left = [each for each in config.replicas if each not in lost]

    async def tell(address: str) -> bool:
        with closing(Client(network, address)) as client, suppress(RpcError):
            await client.call(LOST, names, ANSWER_S)
            return True
        return False

    async def not_up() -> set[str]:
        for each in lost:
            with closing(Client(network, each.address)) as client, suppress(RpcError):
                await client.call(calls.LEADS, None, GREET_S)
                raise InputError(f"{each.name} is running")
        guards = [each.member.guard for each in left if config.control == "etcd"]
        told = await asyncio.gather(*map(tell, [each.address for each in left] + guards))
        waiting = {each.name for each in left}
        for each in [each for each, is_told in zip(left, told, strict=False) if is_told][:1]:
            with closing(Client(network, each.address)) as client, suppress(RpcError):
                status = await client.call(calls.FLEET_STATUS, None, ANSWER_S)
                waiting -= {each.name for each in status.replicas if each.state == "up"}
        return waiting

    deadline = time.monotonic() + LOST_S
    while waiting := asyncio.run(not_up()):
        if time.monotonic() > deadline:
            raise HopfleetError(
                f"not up yet: {', '.join(sorted(waiting))}. All that are left must run, on their "
                "own disks. If they do, see their logs, and try again"
            )
        time.sleep(GREET_S)


def valid_tokens(config: Config, name: str) -> list[str]:
    entries = read_marks(config.store_dir(name)).access.values()
    return sorted(each.name for each in entries if each.kind == "token" and not each.revoked)


def grow(config: Config, say: Callable[[str], None]) -> None:
    """Invite the file's last two replicas, and follow until they are the fleet's.

    Only the invitation needs this command. The replicas do the rest by themselves.
    """
    operator, said = Operator(config.addresses, config.credentials), None
    replicas = operator.ask(calls.FLEET_STATUS, None).replicas
    while {r.name: r.state for r in replicas} != dict.fromkeys(config.names, "up") or said != "":
        if (stage := asyncio.run(_invite(config))) and stage != said:
            say(stage)
        said = stage
        time.sleep(GREET_S)
        with suppress(HopfleetError):
            replicas = [] if stage else operator.ask(calls.FLEET_STATUS, None).replicas


async def _invite(config: Config) -> str:
    """What is awaited, if anything."""
    network = TlsNetwork(operator_file(config.credentials))

    async def ask(name: str, client: Client) -> str:
        try:
            return await client.call(INVITE, config.replicas)
        except Unavailable:
            return f"Waiting for {name} to start."
        except Refused as error:
            raise InputError(f"{config.source}: {error}") from None

    with ExitStack() as stack:
        clients = [stack.enter_context(closing(Client(network, at))) for at in config.addresses]
        stages = await asyncio.gather(*map(ask, config.names, clients))
    return next(filter(None, stages), "")
