"""What a replica's disk says of the set of replicas.

It lies beside the store, so that a backup can be restored on other replicas.
"""

import zlib
from collections.abc import Sequence
from contextlib import suppress
from pathlib import Path
from typing import NamedTuple

import msgspec
from msgspec.structs import replace

from hopfleet.coordinator.config import API_SUFFIX, STORE, Config, Replica
from hopfleet.core import durable
from hopfleet.core.errors import InputError
from hopfleet.store.marks import Marks
from hopfleet.store.quorum import NEWCOMERS

_LIST, _NEWCOMERS, _HOMES, _RETIRED = "replicas", "newcomers", "homes", "retired"


class Home(NamedTuple):
    """Where a replica runs. Of two that have had one name, the greater has replaced the other."""

    turn: int
    address: str
    earlier: tuple[str, ...] = ()  # addresses at which it has been replaced


def names_of(replicas: Sequence[Replica]) -> tuple[str, ...]:
    return tuple(each.name for each in replicas)


def as_stored(config: Config, name: str) -> Config:
    """With as many replicas as its stored list, if the file is from before or after a growth."""
    known, stored = accepted(config, name), read_list(config, name)
    if stored and names_of(known)[: len(config.names)] == config.names:
        replicas = config.replicas + known[len(config.replicas) :]
        return replace(config, replicas=replicas[: len(stored)])
    return config


def with_newcomers(config: Config, name: str) -> Config:
    """Those of a growth count, and may be edited on, before this replica has restarted."""
    known = accepted(config, name)
    is_growing = names_of(known[:-NEWCOMERS]) == config.names
    return replace(config, replicas=config.replicas + known[-NEWCOMERS:]) if is_growing else config


def store_list(config: Config, name: str) -> None:
    """On a disk that takes no writes, the others are asked again at the next start."""
    path, text = config.data / name / _LIST, " ".join(config.names).encode()
    with suppress(OSError):
        if read_list(config, name) != config.names:
            durable.make_folder(path.parent)
            durable.replace(path, b"%s\n%08x\n" % (text, zlib.crc32(text)))


def read_list(config: Config, name: str) -> tuple[str, ...] | None:
    """None if it is absent or damaged."""
    with suppress(OSError, ValueError):
        text, check = (config.data / name / _LIST).read_bytes().splitlines()
        if int(check, 16) == zlib.crc32(text):
            return tuple(text.decode().split())
    return None


def store_newcomers(config: Config, name: str, replicas: tuple[Replica, ...]) -> None:
    """With all the replicas before them."""
    _write(config.data / name / _NEWCOMERS, replicas)


def accepted(config: Config, name: str) -> tuple[Replica, ...]:
    """All the replicas, as of the last newcomers that this one has accepted."""
    content = _read(config.data / name / _NEWCOMERS)
    return msgspec.json.decode(content, type=tuple[Replica, ...]) if content else ()


def store_homes(config: Config, name: str, homes: dict[str, Home]) -> None:
    with suppress(OSError):  # the other replicas know them too
        _write(config.data / name / _HOMES, homes)


def read_homes(config: Config, name: str) -> dict[str, Home]:
    content = _read(config.data / name / _HOMES)
    return msgspec.json.decode(content, type=dict[str, Home]) if content else {}


def retire(config: Config, name: str, reason: str) -> str:
    """For good, or two such replicas would start together while the restored one is down."""
    path = config.data / name / _RETIRED
    reason += f". To go back on the restore, stop the restored replicas and delete {path}"
    _write(path, reason)
    return reason


def left_out(config: Config, marks: Marks) -> list[tuple[str, str]]:
    """The name and address of each replica of those marks at which the file lists none."""
    pairs = (each.rpartition(" ") for each in sorted(marks.members or marks.addresses))
    return [(name, address) for name, _, address in pairs if address not in config.addresses]


def _write(path: Path, value: object) -> None:
    body = msgspec.json.encode(value)
    durable.make_folder(path.parent)
    durable.replace(path, b"%08x" % zlib.crc32(body) + body)


def _read(path: Path) -> bytes | None:
    with suppress(OSError):
        content = path.read_bytes()
        if content[:8] == b"%08x" % zlib.crc32(content[8:]):
            return content[8:]
    return None


def owners(config: Config) -> list[str]:
    """The replicas that have anything in `data`."""
    paths = (path for part in (_LIST, STORE) for path in config.data.glob(f"*/{part}"))
    return sorted({path.parent.name.removesuffix(API_SUFFIX) for path in paths})


def check_disk(config: Config, name: str) -> None:
    """All of `data` is one fleet's, or a renamed replica would pass for a new one."""
    if reason := _read(config.data / name / _RETIRED):
        raise InputError(msgspec.json.decode(reason))
    lists, wanted = {owner: read_list(config, owner) for owner in owners(config)}, config.names
    for owner, names in lists.items():
        if names and names != wanted:
            is_one_step = names[:-NEWCOMERS] == wanted or wanted[:-NEWCOMERS] == names
            if owner == name or not is_one_step:
                raise refusal(config, names, str(config.data / owner / _LIST))
    for owner in () if lists.get(name) else lists:
        if owner not in wanted + names_of(accepted(config, name)):
            raise InputError(
                f"{config.source} lists no replica {owner}, whose data is in {config.data}; "
                f"mend the file, or move {owner} and {owner}.* away"
            )


def refusal(config: Config, names: tuple[str, ...], witness: str) -> InputError:
    return InputError(
        f"{config.source} lists the replicas {', '.join(config.names)}, but the fleet's are "
        f"{', '.join(names)}, says {witness}. Their names and order are fixed: mend the file, "
        "add two with `hopfleet grow`, or restore a backup on all the new replicas"
    )
