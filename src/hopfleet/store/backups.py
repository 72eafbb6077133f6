"""A copy of a running fleet's result store, in the form of a replica's directory.

It takes all that a majority holds, as a replica does that catches up. So it has whatever was
confirmed before it began.
"""

import asyncio
import logging
import shutil
import zlib
from collections.abc import Iterator, Sequence
from contextlib import closing, suppress
from pathlib import Path

import msgspec

from hopfleet.core import durable
from hopfleet.core.errors import HopfleetError, InputError
from hopfleet.net import Client, Network
from hopfleet.store import segments
from hopfleet.store.disk import SEGMENTS, STATE, Disk, items_at_stop, read_marks
from hopfleet.store.errors import PASSING, raise_if_unwritable
from hopfleet.store.logs import History
from hopfleet.store.marks import EVENTS, JOB, MAP, Bundle, Marks, Segment
from hopfleet.store.protocol import Holdings
from hopfleet.store.quorum import Replicas, merged
from hopfleet.store.server import copy_from_all, mend_maps
from hopfleet.store.shelf import Shelf

CONTENTS = "contents.json"
MAJORITY_S = 30.0
PASSES, PAUSE_S = 20, 0.5  # each takes only what the last one lacked

log = logging.getLogger(__name__)


class Contents(msgspec.Struct):
    """All that is sound in a store's directory."""

    state: int  # the file's checksum
    records: dict[str, int]  # by segment
    bundles: list[str]
    maps: list[int]
    lacks: list[str]  # what its own records and marks speak of


async def copy_store(network: Network, addresses: Sequence[str], directory: Path) -> Contents:
    """If the result `lacks` anything, so does the fleet."""
    disk, contents, failure = await asyncio.to_thread(Disk, directory), None, ""
    with closing(Replicas(network, addresses)) as replicas:
        for _ in range(PASSES):
            try:
                holdings = await asyncio.wait_for(_one_cut(replicas), MAJORITY_S)
                await disk.remember(merged(holdings.values()))
                await copy_from_all(holdings, disk)
                await mend_maps(replicas.clients, disk)
            except TimeoutError:
                raise HopfleetError("no majority of the replicas answers") from None
            except PASSING as error:
                raise_if_unwritable(error)
                failure = str(error)
            else:
                # Replicas answer at slightly different times, which can leave a gap.
                before, contents = contents, await asyncio.to_thread(survey, directory)
                if not contents.lacks or (before and before.lacks == contents.lacks):
                    shutil.rmtree(disk.shelf.scratch, ignore_errors=True)
                    return contents
            await asyncio.sleep(PAUSE_S)
    raise HopfleetError(f"the replicas kept failing while they were copied: {failure}")


async def _one_cut(replicas: Replicas) -> dict[Client, Holdings]:
    """Lists that hold all that their marks speak of.

    A mark is set only once a majority has what it stands for. But one replica may answer before
    that, and another, which lags, after the mark. So the marks must be those of an earlier look.
    """
    before = None
    while True:
        marks = merged((holdings := await replicas.merge(Marks())).values())
        steps = marks.round, marks.sealed, marks.maps, marks.first_round, marks.first_events
        if (now := (*steps, marks.editions)) == before:
            return holdings
        before = now


def survey(directory: Path) -> Contents:
    """Reads every byte, and writes nothing."""
    marks, shelf = read_marks(directory), Shelf(directory)
    bundles = sorted(each for each in shelf.bundles() if shelf.sound_index(each))
    found: dict[Segment, segments.Offsets] = {}
    for path in sorted((directory / SEGMENTS).glob("*")):
        with suppress(msgspec.ValidationError):  # a stray file
            found[Segment.parse(path.name)] = segments.scan(path)
    return Contents(
        state=zlib.crc32((directory / STATE).read_bytes()),
        records={segment.name: len(offsets) for segment, offsets in found.items()},
        bundles=[each.name for each in bundles],
        maps=[each.number for each in bundles if each.kind == MAP and marks.keeps(each)],
        lacks=sorted(set(_lacking(directory, marks, set(bundles), found))),
    )


def _lacking(
    directory: Path, marks: Marks, bundles: set[Bundle], found: dict[Segment, segments.Offsets]
) -> Iterator[str]:
    yield from (f"map {n}" for n, digest in marks.maps.items() if (MAP, n, digest) not in bundles)
    if marks.first_events and all(each.log != (EVENTS, marks.first_events) for each in found):
        yield f"{EVENTS} {marks.first_events}"
    for last in {each.log: each for each in sorted(found) if marks.keeps(each.log)}.values():
        path, offsets = directory / SEGMENTS / last.name, found[last]
        if 0 not in offsets:
            yield f"record 0 of {last.name}"
            continue
        first, final = segments.read(path, [(n, offsets[n]) for n in (0, max(offsets))])
        history = [*msgspec.msgpack.decode(first, type=History), (last.term, max(offsets) + 1)]
        for term, count in history:
            segment = Segment(last.log, term)
            if missing := set(range(count)) - found.get(segment, {}).keys():
                yield f"record {min(missing)} of {segment.name}"
        if last.log.kind == JOB and max(offsets) and Bundle.parse(final.decode()) not in bundles:
            yield f"job {last.log.number}"


def write_contents(directory: Path, contents: Contents) -> None:
    durable.replace(directory / CONTENTS, msgspec.json.encode(contents))


def checked(directory: Path) -> Contents:
    """Raise InputError unless a backup still has all that it had when it was taken."""
    try:
        listed = msgspec.json.decode((directory / CONTENTS).read_bytes(), type=Contents)
        found = survey(directory)
    except (FileNotFoundError, msgspec.DecodeError, UnicodeDecodeError) as error:
        raise InputError(f"{directory} is no whole backup: {error}") from None
    damaged = [
        *[STATE] * (found.state != listed.state),
        *(name for name, count in listed.records.items() if found.records.get(name) != count),
        *(name for name in listed.bundles if name not in found.bundles),
    ]
    if damaged:
        raise InputError(f"{directory} is damaged: {', '.join(damaged[:5])}")
    return found


def checked_copy(directory: Path) -> Contents:
    """The same for a copy of a replica's store, which noted how much it had when it stopped."""
    if (wanted := items_at_stop(directory)) is None:
        raise InputError(f"{directory} is damaged, or its replica had not stopped cleanly")
    found, keeps = survey(directory), read_marks(directory).keeps
    records = sum(count for name, count in found.records.items() if keeps(Segment.parse(name).log))
    if records + sum(map(keeps, map(Bundle.parse, found.bundles))) < wanted:
        raise InputError(f"{directory} is damaged: it has less than when its replica stopped")
    return found
