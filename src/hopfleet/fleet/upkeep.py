"""`hopfleet backup`, `restore` and `grow`."""

import asyncio
import os
import shutil
import tempfile
import time
from collections.abc import Callable
from contextlib import ExitStack, closing, suppress
from functools import reduce
from operator import or_
from pathlib import Path

from hopfleet.coordinator import calls
from hopfleet.coordinator.config import API_SUFFIX, STORE, Config
from hopfleet.coordinator.growth import INVITE
from hopfleet.coordinator.operator import Operator
from hopfleet.coordinator.roster import GREET_S
from hopfleet.coordinator.stored_set import owners, read_list
from hopfleet.core import durable
from hopfleet.core.errors import HopfleetError, InputError
from hopfleet.core.staging import new_directory
from hopfleet.fleet.services import CONTROL_SUFFIX
from hopfleet.fleet.supervisor import exclusive
from hopfleet.net import Client, Network, Refused, TlsNetwork, Unavailable, operator_file
from hopfleet.store.backups import (
    CONTENTS,
    Contents,
    checked,
    checked_copy,
    copy_store,
    write_contents,
)
from hopfleet.store.disk import SEGMENTS, Disk, mark_restored, read_marks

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


def restore(backup: Path, config: Config, name: str) -> tuple[Contents, Path | None]:
    """Also return where the earlier data is now, if there was any.

    That includes whatever `data` holds of replicas that the restore removes or renames.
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
        at = stack.enter_context(tempfile.TemporaryDirectory(dir=config.data))
        contents = check(store := shutil.copytree(source, Path(at) / _INSIDE))
        (store / CONTENTS).unlink(missing_ok=True)
        mark_restored(store)
        set_aside = config.data.glob(f"{name}.replaced-*/*/{STORE}")  # as by one that was cut short
        since = (read_marks(each).legacy for each in (*map(config.store_dir, outdated), *set_aside))
        asyncio.run(Disk(store).remember(reduce(or_, since)))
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
