"""Who a certificate says its holder is, and where credentials are kept.

An agent or an operator needs one file: its key, its certificate and the authority's certificate.
"""

import hashlib
from enum import StrEnum
from pathlib import Path
from typing import NamedTuple, Self
from urllib.parse import quote, unquote

# Only replicas' and workers' certificates bear this name, so nobody else can pose as a server.
SERVER_NAME = "coordinator.hopfleet.invalid"
MAX_STEM_BYTES = 255 - len(".partial")  # of a file's name, also while it is being written


class Role(StrEnum):
    COORDINATOR = "coordinator"
    WORKER = "worker"
    AGENT = "agent"
    OPERATOR = "operator"


PLANNERS = Role.COORDINATOR, Role.WORKER  # as whom shards, the keeper and relays run


class Peer(NamedTuple):
    role: Role
    name: str = ""  # an agent's vantage

    @property
    def uri(self) -> str:
        """The subject alternative name. A common name would be limited to 64 bytes."""
        return f"hopfleet:{self.role}/{quote(self.name, safe='')}"

    @classmethod
    def from_uri(cls, uri: str) -> Self:
        role, _, name = uri.removeprefix("hopfleet:").partition("/")
        return cls(Role(role), unquote(name))


def coordinator_file(directory: Path) -> Path:
    return directory / "coordinator.pem"


def worker_file(directory: Path) -> Path:
    return directory / "worker.pem"


def operator_file(directory: Path) -> Path:
    return directory / "operator.pem"


def agent_file(directory: Path, vantage: str) -> Path:
    stem = quote(vantage, safe="")
    if len(stem) > MAX_STEM_BYTES:  # quoting triples a name outside ASCII
        stem = f"{stem[:200]}+{hashlib.sha256(vantage.encode()).hexdigest()[:32]}"
    return directory / "agents" / f"{stem}.pem"


def memory_file(directory: Path, vantage: str) -> Path:
    """What an agent keeps of its fleet."""
    return agent_file(directory, vantage).with_suffix(".mem")


def trust_file(directory: Path) -> Path:
    """The authority's certificate alone, to check a server with. It is no secret."""
    return directory / "ca.pem"


def etcd_file(directory: Path) -> Path:
    """For etcd's members and clients. It has its own authority, because etcd knows no roles."""
    return directory / "etcd.pem"


def etcd_trust_file(directory: Path) -> Path:
    """That authority's certificate alone: etcd refuses a trust file that also holds a key."""
    return directory / "etcd-trust.pem"


def founding_file(directory: Path) -> Path:
    """The right to found one fleet. It holds the inode number of the directory that it is for."""
    return directory / "founding"
