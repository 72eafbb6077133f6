"""Which replica's copy of the operator's files to go by.

The fleet keeps its inputs once, in the result store. A replica's files matter only after somebody
has edited them, so a copy that was left behind never undoes an edit. Each file and each setting
is a *part*, and is judged by itself: by what it holds, and by what it held when last looked at.
"""

import hashlib
import os
import time
from collections.abc import Iterable, Mapping
from contextlib import suppress
from pathlib import Path
from typing import NamedTuple

import msgspec
from msgspec.structs import asdict, replace

from hopfleet.coordinator.config import Config
from hopfleet.coordinator.disks import has_writer
from hopfleet.core.errors import InputError
from hopfleet.core.job import Copy, Parts, Past, Schedule, Standing
from hopfleet.inputs import RULES

MAX_PAST = 10_000
FILES = "targets", "vantages", "routers", "blocklist", "watch", "origins"
# Whether an edit of these loses anything can be told from their contents.
RESTRAINTS = frozenset(
    {"blocklist", "routers", "rate", "burst", "share", "packet_too_big", "monitor"}
)
# Newer than some stored inputs, which lack them.
_NEWER: Parts = {"monitor": False, "keep_hops": None, "own_asn": None, "at": None}

_TENANCY = "since"  # an empty file in a replica's directory


def look(config: Config, replica: str) -> Copy:
    """This replica's files as they are now. One that cannot be read is an error."""
    assert config.source
    written = _changed_at(config.source)
    job = asdict((current := config.reread()).job)
    parts = job | asdict(current.schedule)
    stamps = dict.fromkeys(parts, written)
    paths = {part: job[part] for part in FILES if job[part]}
    # An agent on the same machine needs the vantages, so they alone make no copy.
    if any(_is_there(path) for part, path in paths.items() if part != "vantages"):
        for part, path in paths.items():
            stamps[part], parts[part] = _changed_at(path), _digest(path)
    else:
        parts = {part: value for part, value in parts.items() if part not in FILES}
    age_s = (time.time_ns() - max(stamps.values())) / 1e9
    is_open = any(map(has_writer, [config.source, *paths.values()]))
    return Copy(parts, stamps, _tenancy(config.data / replica / _TENANCY), age_s, is_open)


def _is_there(path: Path) -> bool:
    try:
        path.lstat()
    except FileNotFoundError:
        return False
    except OSError as error:
        raise _unreadable(path, error) from None
    return True


def _changed_at(path: Path) -> int:
    """Unlike the time of modification, copying does not keep it."""
    try:
        return path.stat().st_ctime_ns
    except OSError as error:
        raise _unreadable(path, error) from None


def _digest(path: Path) -> str:
    try:
        with path.open("rb") as file:
            return hashlib.file_digest(file, "sha256").hexdigest()
    except OSError as error:
        raise _unreadable(path, error) from None


def _unreadable(path: Path, error: OSError) -> InputError:
    return InputError(f"{path}: cannot be read: {error.strerror}")


def _tenancy(path: Path) -> int:
    """Changes when the replica is replaced or restored."""
    with suppress(OSError):  # it is there, or else the disk takes no file
        os.close(os.open(path, os.O_CREAT | os.O_EXCL, 0o644))
    with suppress(OSError):
        return path.stat().st_ctime_ns
    return time.time_ns()


def fingerprint(parts: Parts) -> str:
    """Of the settings and the files' contents, wherever they lie. Empty without files."""
    if FILES[0] not in parts:
        return ""
    job = dict(item for item in parts.items() if item not in _NEWER.items())
    schedule = {name: job.pop(name) for name in Schedule.__struct_fields__ if name in job}
    return hashlib.sha256(msgspec.json.encode([job, schedule])).hexdigest()


class Unchosen(InputError):
    """Advises a reload that would take the files of `source`."""

    def __init__(self, advice: str, source: str) -> None:
        super().__init__(advice)
        self.source = source


class Edit(NamedTuple):
    holders: list[str]  # of the next inputs, all alike
    doubt: str | None = None  # why it may lack an earlier edit, and so must lift nothing


class Survey:
    """The copies of the replicas that answered, beside the inputs in force."""

    def __init__(self, standing: Standing | None, copies: Mapping[str, Copy], absent: list[str]):
        self.copies, self.absent = copies, absent
        self._is_first = standing is None
        self._standing = _in_parts(standing or Standing("", Schedule(0, 0)), copies)
        self._in_force, self._seen = self._standing.parts, self._standing.seen
        self._past = {(each.part, each.value): each for each in self._standing.past}
        self.complete = [name for name, copy in copies.items() if fingerprint(copy.parts)]

    @property
    def current(self) -> list[str]:
        return [name for name in self.complete if self.copies[name].parts == self._in_force]

    @property
    def emptied(self) -> list[str]:
        """The replicas that have lost their files, as a mistyped path makes it seem."""
        bare = (name for name in self.copies if name not in self.complete)
        return [name for name in bare if FILES[0] in self._before(name)]

    @property
    def with_other_restraints(self) -> list[str]:
        return [name for name in self.copies if RESTRAINTS & self._changes(name).keys()]

    @property
    def misread(self) -> list[str]:
        """The replicas whose blocks and budgets are in force as an earlier release read them."""
        if self._standing.rules >= RULES:
            return []
        in_force = {item for item in self._in_force.items() if item[0] in RESTRAINTS}
        return [n for n in self.complete if in_force and in_force <= self.copies[n].parts.items()]

    def edit(self, *, asked: bool) -> Edit | None:
        """None if the inputs in force still stand. `asked` means by a reload."""
        changes = {name: changed for name in self.copies if (changed := self._changes(name))}
        # An old copy that has come back, as with a replaced machine, is nobody's edit.
        fresh = {name: c for name, c in changes.items() if not self._is_leftover(name, c)}
        if not (changes := fresh or (changes if asked and not self.absent else {})):
            return None
        wanted = {part: value for changed in changes.values() for part, value in changed.items()}
        if clash := [p for c in changes.values() for p in c if c[p] != wanted[p]]:
            raise InputError(
                f"{_files(changes)} differ from each other in {clash[0]}; make them alike"
            )
        holders = [n for n in self.complete if self.copies[n].parts == self._in_force | wanted]
        if not holders:
            raise self._unheld(changes, wanted)
        doubt = self._doubt(holders, wanted, asked)
        if not asked and holders != self.complete:
            advice = f"only {_files(holders)} were edited; apply them with `hopfleet round reload`"
            raise Unchosen(advice, holders[0])
        return Edit(holders, doubt)

    def agreed(self) -> str:
        """A replica whose files all have. What the stored inputs say of them may be outdated."""
        advice = "name the replica whose files are right, with `hopfleet confirm --from NAME`"
        if self.absent:
            raise InputError(f"{', '.join(self.absent)} did not answer; {advice}")
        if not self.complete:
            raise InputError("no replica has the input files that [job] names")
        parts = self.copies[first := self.complete[0]].parts
        for name, copy in self.copies.items():
            if other := [part for part, value in copy.parts.items() if value != parts[part]]:
                raise InputError(f"{_files([first, name])} differ in {', '.join(other)}; {advice}")
        return first

    def renewed(self, taken: Standing | None, *, lifts: bool) -> Standing:
        """What to store once the files that `taken` describes, if any, are in force."""
        # Without what changes by itself, or every look would store the job once more.
        seen = {name: Copy(c.parts, c.stamps, c.tenancy) for name, c in self.copies.items()}
        standing = replace(self._standing, seen=self._seen | seen, whole=None)
        if taken is None:
            return standing
        gone = [Past(p, value) for p, value in self._in_force.items() if value != taken.parts[p]]
        past = {(each.part, each.value): each for each in (*self._past.values(), *gone)}
        loosened = {each.part for each in gone if lifts}
        kept = [
            replace(each, may_be_stricter=True) if each.part in loosened else each
            for each in past.values()
            if each.value != taken.parts[each.part]
        ]
        return replace(taken, seen=standing.seen, copies=standing.copies, past=kept[-MAX_PAST:])

    def _changes(self, name: str) -> Parts:
        """The parts that are not as in force, and may have been chosen since the last look."""
        now, seen = self.copies[name], self._seen.get(name, Copy({}, {}, 0))
        return {
            part: value
            for part, value in now.parts.items()
            if (part, value) not in self._in_force.items()
            and (value, now.stamps[part]) != (seen.parts.get(part), seen.stamps.get(part))
        }

    def _before(self, name: str) -> Parts:
        """What this very replica held at the last look."""
        seen = self._seen.get(name)
        return seen.parts if seen and seen.tenancy in (0, self.copies[name].tenancy) else {}

    def _was_current(self, name: str, part: str) -> bool:
        if not self._in_force:  # stored without its parts, and no replica still has it
            return self._standing.copies.get(name) == self._standing.fingerprint
        return (part, self._in_force[part]) in self._before(name).items()

    def _is_leftover(self, name: str, changed: Parts) -> bool:
        return all(
            item in self._past
            and not self._may_be_stricter(self._past[item])
            and not self._was_current(name, item[0])
            for item in changed.items()
        )

    def _may_be_stricter(self, past: Past) -> bool:
        if past.part not in RESTRAINTS:
            return False
        now = self._in_force.get(past.part)
        if isinstance(past.value, int | float) and isinstance(now, int | float):
            return past.value < now
        return past.may_be_stricter

    def _doubt(self, holders: list[str], wanted: Parts, asked: bool) -> str | None:
        """Refuse what may undo an earlier edit, unless its contents can show that it does not."""
        unproven = [p for p in wanted if not any(self._was_current(name, p) for name in holders)]
        if not unproven:
            return None
        is_everywhere = holders == self.complete and not self.absent
        if self._is_first:
            if is_everywhere:
                return None
            raise self.unanswered("there are no stored inputs yet")
        is_undoing = asked and all(item in self._past for item in wanted.items())
        for part in unproven:
            if (part, wanted[part]) in self._past:
                is_sound = is_undoing and part in RESTRAINTS
            else:
                is_known_stale = any(part in self._before(name) for name in holders)
                is_sound = part in RESTRAINTS or (is_everywhere and not is_known_stale)
            if not is_sound:
                raise Unchosen(_outdated(holders, part), holders[0])
        return _outdated(holders, unproven[0])

    def _unheld(self, changes: Mapping[str, Parts], wanted: Parts) -> InputError:
        """Why no replica has all the edits, and all else as it is in force."""
        if not self.complete:
            return InputError("no replica that answered has the input files that [job] names")
        for name in (name for name in changes if name in self.complete):
            for part, value in self.copies[name].parts.items():
                if part not in wanted and value != self._in_force.get(part):
                    return Unchosen(_outdated([name], part), name)
        edits = "; ".join(f"{', '.join(changed)} on {name}" for name, changed in changes.items())
        return InputError(
            f"no replica with input files has every edit ({edits}); "
            f"make them all on {' or '.join(self.complete)}, "
            "or if one is no edit but an old value, bring it up to date"
        )

    def unanswered(self, situation: str) -> InputError:
        return InputError(f"{situation}, and {', '.join(self.absent)} did not answer")


def _files(names: Iterable[str]) -> str:
    return f"the files on {', '.join(names)}"


def _outdated(names: list[str], part: str) -> str:
    return (
        f"{_files(names)} were out of date in {part} when last seen, or are new to the fleet; "
        f"bring them up to date, or take them as they are with "
        f"`hopfleet round reload --from {names[0]}`"
    )


def _in_parts(standing: Standing, copies: Mapping[str, Copy]) -> Standing:
    """Earlier releases stored only fingerprints. A copy that matches one supplies its parts."""
    known = {fingerprint(copy.parts): copy.parts for copy in copies.values()}
    parts = standing.parts or (standing.fingerprint and known.get(standing.fingerprint)) or {}
    parts, past = parts and _NEWER | parts, list(standing.past)
    seen = {name: replace(each, parts=_NEWER | each.parts) for name, each in standing.seen.items()}
    for name in sorted(standing.copies.keys() & copies.keys() - seen.keys()):
        if standing.copies[name] == fingerprint(held := copies[name].parts):
            seen[name] = replace(copies[name], tenancy=0)
            past += [Past(p, held[p], True) for p in held if held[p] != parts.get(p)]
        elif standing.copies[name] == standing.fingerprint:
            seen[name] = Copy(parts, {}, 0)
    return replace(standing, parts=parts, seen=seen, past=past)
