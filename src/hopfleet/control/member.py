"""Runs one member of the etcd cluster."""

from collections.abc import Sequence
from pathlib import Path

import msgspec


class Member(msgspec.Struct, frozen=True):
    """One member's name and HOST:PORT addresses. They must survive restarts."""

    name: str
    client: str  # an endpoint for `EtcdStore`
    peer: str  # for Raft
    guard: str  # where members compare what they hold


async def run_member(
    name: str, members: Sequence[Member], data_dir: Path, credentials: Path
) -> None:
    """Keep this member's etcd running until cancelled. `credentials` is their directory."""
    raise NotImplementedError
