"""The log of events, which belongs to no round and stays short: a chain of numbered logs.

Each begins with a snapshot of the one before, which is then pruned. A writer fences every link up
to the first empty one and writes only there. So the last link with a record holds all that was
saved, even if a deposed writer is late with its pruning.
"""

from collections import Counter
from collections.abc import Sequence
from contextlib import suppress
from pathlib import Path

from hopfleet.store import segments
from hopfleet.store.disk import SEGMENTS, STATE
from hopfleet.store.errors import Corrupt, Lost, Sealed
from hopfleet.store.logs import Logs, Writer
from hopfleet.store.marks import EVENTS, Log, Marks, Segment
from hopfleet.store.quorum import Replicas, merged


class Chain:
    """One writer's hold on it. Any call may raise Fenced."""

    _writer: Writer

    def __init__(self, replicas: Replicas, logs: Logs, epoch: int) -> None:
        self.link = 0  # the number of the one in hand
        self.is_broken = False  # the last was damaged on every replica
        self._replicas, self._logs, self._epoch = replicas, logs, epoch

    async def first_link(self) -> int:
        """0 until a snapshot has been saved."""
        return merged((await self._replicas.merge(Marks())).values()).first_events

    async def restored_as(self) -> frozenset[int]:
        """What tells the fleet's last restore from any other, if it has had one."""
        marks = merged((await self._replicas.merge(Marks())).values())
        if marks.gone_back > marks.founded:
            return frozenset({marks.gone_back})
        return marks.names if marks.descent.ancestors else frozenset()

    async def take_over(self) -> list[bytes]:
        """Move to a new link, which `begin` must follow. Return the last snapshot and the records
        since, unless those are this writer's own."""
        saved, self.is_broken = list[bytes](), False
        while True:
            self.link = max(first := await self.first_link(), self.link + 1)
            try:
                found, self._writer = await self._logs.take_over(
                    Log(EVENTS, self.link), self._epoch
                )
            except Sealed:  # pruned just now, so a later link has it all
                continue
            except Lost:
                sound, self.is_broken = await self._logs.remains(Log(EVENTS, self.link)), True
                if sound:  # an empty snapshot stands for one that is lost
                    saved = [sound.pop(1, b""), *(sound[n] for n in sorted(sound))]
            else:
                if not found.records and self.link > first:
                    return saved
                saved, self.is_broken = [each.read() for each in found.records], not found.records

    async def begin(self, snapshot: bytes) -> None:
        await self._writer.append(snapshot)
        await self._replicas.merge(Marks(first_events=self.link))

    async def append(self, record: bytes) -> None:
        await self._writer.append(record)


def kept_chain(directories: Sequence[Path]) -> list[bytes]:
    """The last snapshot and the records since, as most of these replicas' disks have them."""
    directories = [each for each in directories if (each / STATE).exists()]  # and no caches
    copies: Counter[tuple[Segment, int]] = Counter()
    payloads: dict[tuple[Segment, int], bytes] = {}
    for directory in directories:
        for path in (directory / SEGMENTS).glob(f"{EVENTS}.*"):
            with suppress(FileNotFoundError, Corrupt):  # pruned meanwhile, or unreadable
                offsets = segments.scan(path)
                names = [(Segment.parse(path.name), sequence) for sequence in offsets]
                payloads.update(zip(names, segments.read(path, offsets.items()), strict=True))
                copies.update(names)
    saved = sorted(name for name, n in copies.items() if name[1] and 2 * n > len(directories))
    if not saved:
        return []
    last, end = saved[-1]
    return [payloads[last, n] for n in range(1, end + 1) if (last, n) in payloads]
