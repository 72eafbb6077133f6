"""Which replica's copy of the operator's files to go by.

The fleet keeps its inputs once, in the result store. A replica's files matter only after somebody
has edited them, so a copy that was left behind never undoes an edit.
"""

import hashlib
from collections.abc import Mapping
from pathlib import Path
from typing import TypeAlias

import msgspec

from hopfleet.coordinator.config import Config
from hopfleet.core.errors import InputError
from hopfleet.core.job import Standing

# The fingerprints of the replicas that answered. Empty for one that has no files.
Copies: TypeAlias = Mapping[str, str]


def fingerprint(config: Config) -> str:
    """Of the settings and the files' contents, wherever they lie."""
    job = msgspec.structs.asdict(config.job)
    files = {key: _digest(path) for key, path in job.items() if isinstance(path, Path)}
    if not any(files.values()):
        return ""
    return hashlib.sha256(msgspec.json.encode([job | files, config.schedule])).hexdigest()


def _digest(path: Path) -> str:
    try:
        with path.open("rb") as file:
            return hashlib.file_digest(file, "sha256").hexdigest()
    except OSError:
        return ""  # reading the job will say why


def edited(standing: Standing | None, copies: Copies, replicas: int, *, asked: bool) -> list[str]:
    """The replicas that hold the next inputs, all alike. None do if those in force still stand.

    One copy overrules the others only if the operator `asked` for a reload, and if it was up to
    date before its edit. Otherwise it may lack an earlier edit, such as a newly blocked prefix.
    """
    in_force, seen = (standing.fingerprint, standing.copies) if standing else (None, {})
    held = {name: copy for name, copy in copies.items() if copy}
    names = [name for name, copy in held.items() if copy not in (in_force, seen.get(name))]
    if not names:
        return []
    files = f"the files on {', '.join(names)}"
    unanimous = len(set(held.values())) == 1
    was_current = any(seen.get(name) == in_force for name in names)
    if len({held[name] for name in names}) > 1:
        raise InputError(f"{files} differ from each other; make them alike")
    if not was_current and not (unanimous and len(copies) == replicas):
        raise InputError(
            f"{files} were out of date before their edit; "
            "bring them up to date, and put them on every replica that has files"
        )
    if not (asked or unanimous):
        raise InputError(f"only {files} were edited; apply them with `hopfleet round reload`")
    return names
