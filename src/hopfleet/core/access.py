"""Who has been let into a fleet by name, and who has been shut out."""

from collections.abc import Mapping
from typing import Literal, NamedTuple, TypeAlias

FOLLOW_S = 1.5  # between a server's looks at the entries
VALID_S = 4.5  # from a look until it admits nobody by them, since any may have been revoked

Holder: TypeAlias = Literal["token", "agent"]


class Entry(NamedTuple):
    """The last word on one token or agent. A later one is greater, and a revocation wins a tie."""

    turn: int
    revoked: bool
    kind: Holder
    name: str
    scope: str = ""  # of a token
    digest: str = ""  # the same; the fleet never sees the secret until it is presented
    by: str = ""
    time: float = 0.0

    @property
    def key(self) -> str:
        return f"{self.kind} {self.name}"


def latest_entries(a: Mapping[str, Entry], b: Mapping[str, Entry]) -> dict[str, Entry]:
    return (
        dict(a)
        if a == b
        else {**a, **{key: max(entry, a.get(key, entry)) for key, entry in b.items()}}
    )
