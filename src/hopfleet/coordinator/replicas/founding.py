"""The right to found a fleet. Without it, an empty disk only ever joins one.

`hopfleet init` gives it to one replica. New credentials bring it too, since no fleet can have run
on them. A replica uses it up as soon as it is one of a fleet.
"""

import os
import time
from contextlib import suppress
from pathlib import Path

from hopfleet.coordinator.config import Config
from hopfleet.coordinator.replicas.stored_set import check_disk
from hopfleet.core import durable
from hopfleet.core.errors import InputError
from hopfleet.net.identity import founding_file
from hopfleet.store.disk import read_marks
from hopfleet.store.marks import Marks

NEW_S = 24 * 3600.0  # for credentials, since a copy that no replica has run on keeps the right


def grant(config: Config, name: str) -> None:
    config.replica(name)
    if read_marks(config.store_dir(name)) != Marks():
        raise InputError(f"{config.data / name} belongs to a fleet already")
    check_disk(config, name)
    durable.make_folder(config.data / name)
    durable.replace(_granted(config, name), b"")


def may_found(config: Config, name: str) -> bool:
    is_map = config.source is None  # `hopfleet map`, whose state is its whole fleet
    return is_map or _granted(config, name).exists() or _has_new_credentials(config)


def use_up(config: Config, name: str) -> None:
    for path in _granted(config, name), founding_file(config.credentials):
        with suppress(OSError):
            path.unlink()
            durable.sync(path.parent)


def _granted(config: Config, name: str) -> Path:
    return founding_file(config.data / name)


def _has_new_credentials(config: Config) -> bool:
    """A copy counts only beside other replicas, which would object if there were a fleet."""
    folder, path = config.credentials, founding_file(config.credentials)
    with suppress(OSError):
        is_copy = path.read_bytes() != b"%d" % folder.stat().st_ino
        is_new = time.time() < path.stat().st_mtime + NEW_S
        can_be_used_up = os.access(folder, os.W_OK)
        return is_new and can_be_used_up and not (is_copy and len(config.replicas) == 1)
    return False
