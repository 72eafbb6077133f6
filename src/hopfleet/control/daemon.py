"""The etcd process itself."""

import asyncio
import ctypes
import logging
import os
import re
import shutil
import signal
import socket
import subprocess
from collections.abc import Sequence
from contextlib import suppress
from pathlib import Path

import msgspec

from hopfleet.core.errors import InputError
from hopfleet.net import join_address, split_address
from hopfleet.net.identity import etcd_file, etcd_trust_file
from hopfleet.net.network import listen_host

log = logging.getLogger(__name__)

LEAST_VERSION = 3, 4  # the first with learners

_PR_SET_PDEATHSIG = 1

_SETTINGS = {
    "pre-vote": "true",  # a member that was cut off does not unseat the leader
    "heartbeat-interval": "100",
    "election-timeout": "1000",
    # etcd would refuse a learner for 5 s after any reconnection. `rejoin` checks for itself.
    "strict-reconfig-check": "false",
    "auto-compaction-mode": "periodic",
    "auto-compaction-retention": "1m",
    "snapshot-count": "10000",
    "max-wals": "2",
    "logger": "zap",
    "log-level": "error",
}


class Member(msgspec.Struct, frozen=True):
    """One member's name and HOST:PORT addresses."""

    name: str
    client: str  # an endpoint for `EtcdStore`
    peer: str  # for Raft
    guard: str  # where members compare what they hold

    @property
    def peer_url(self) -> str:
        return f"https://{self.peer}"


def find_etcd() -> str:
    path = shutil.which("etcd")
    if path is None:
        raise InputError("etcd is not on PATH; on Debian, install etcd-server")
    return path


def check_etcd() -> tuple[int, int]:
    """Its minor release. Refuse one that would form a cluster, but fail at a member's restart."""
    said = subprocess.run([path := find_etcd(), "--version"], capture_output=True).stdout
    if not (found := re.search(rb"etcd Version: ((\d+)\.(\d+)\S*)", said)):
        raise InputError(f"`{path} --version` gives no version of etcd")
    if (release := (int(found[2]), int(found[3]))) < LEAST_VERSION:
        least = ".".join(map(str, LEAST_VERSION))
        raise InputError(f"{path} is etcd {found[1].decode()}; hopfleet needs {least} or later")
    return release


async def run_etcd(
    me: Member,
    members: Sequence[Member],
    data_dir: Path,
    credentials: Path,
    new_cluster: str | None = None,
) -> int:
    """Return etcd's exit status, or kill it when cancelled.

    `new_cluster` is a unique token. etcd's output goes to a file beside `data_dir`.
    """
    flags = {
        **_SETTINGS,
        "name": me.name,
        "data-dir": data_dir,
        "listen-client-urls": await _listen_url(me.client),
        "listen-peer-urls": await _listen_url(me.peer),
        "advertise-client-urls": f"https://{me.client}",
        "initial-advertise-peer-urls": me.peer_url,
        "initial-cluster": ",".join(f"{each.name}={each.peer_url}" for each in members),
        "initial-cluster-state": "new" if new_cluster else "existing",
        "initial-cluster-token": new_cluster or "unused",
    }
    for side in "", "peer-":
        flags[f"{side}client-cert-auth"] = "true"
        flags[f"{side}cert-file"] = flags[f"{side}key-file"] = etcd_file(credentials)
        flags[f"{side}trusted-ca-file"] = etcd_trust_file(credentials)
    libc, parent = ctypes.CDLL(None), os.getpid()

    def die_with_parent() -> None:
        libc.prctl(_PR_SET_PDEATHSIG, signal.SIGKILL)
        if os.getppid() != parent:
            os._exit(1)

    log_path = data_dir.with_suffix(".log")
    with log_path.open("wb") as output:
        process = await asyncio.create_subprocess_exec(
            find_etcd(),
            *(f"--{name}={value}" for name, value in flags.items()),
            stdin=asyncio.subprocess.DEVNULL,
            stderr=output,
            env={name: value for name, value in os.environ.items() if not name.startswith("ETCD_")},
            preexec_fn=die_with_parent,
        )
    try:
        status = await process.wait()
        said = log_path.read_text(errors="replace").splitlines()
        causes = [line for line in said if re.match(r'panic|{"level":"(fatal|panic)', line)]
        log.warning("%s's etcd ended with status %d %.400s", me.name, status, "".join(causes[:1]))
        return status
    finally:
        # All that it acknowledged is on disk, and a polite stop waits for absent peers.
        with suppress(ProcessLookupError):
            process.kill()
        await process.wait()


async def _listen_url(address: str) -> str:
    """etcd listens on addresses only, not on names."""
    host, port = split_address(address)
    host = await asyncio.to_thread(listen_host, host) or "0.0.0.0"  # to Go, that is IPv6 too
    found = await asyncio.get_running_loop().getaddrinfo(host, port, type=socket.SOCK_STREAM)
    return f"https://{join_address(str(found[0][4][0]), port)}"
