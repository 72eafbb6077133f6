"""The bundles in one directory. Several processes may share it: every change is one rename."""

import hashlib
import os
import shutil
from collections import Counter
from collections.abc import Callable, Iterable, Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from pathlib import Path
from typing import TypeVar

import msgspec

from hopfleet.core import durable
from hopfleet.core.pruning import HOPS, PRUNED
from hopfleet.store import files
from hopfleet.store.errors import Corrupt, reading
from hopfleet.store.marks import DRAFT, MAP, Bundle, Marks
from hopfleet.store.protocol import CHUNK_BYTES, Chunk, Index, Offer, Place, Remnant

DAMAGED = "damaged"
_INDEX = "index.json"
_CONTENT = "content"

FILES_AT_ONCE = 8  # hashed or synced
SWEEPS = 36  # after which hop results go between any two reads, or a dashboard would keep them

T = TypeVar("T")


class Shelf:
    """Every method blocks. Adding to one that is not durable waits for no sync."""

    def __init__(self, directory: Path, *, is_durable: bool = True) -> None:
        self._is_durable = is_durable
        self._bundles = directory / "bundles"
        self._damaged = directory / DAMAGED
        self.scratch = directory / "scratch"
        for folder in () if is_durable else (self._bundles, self.scratch):
            folder.mkdir(exist_ok=True)
        # The files' states when a bundle last passed, which spares reading a map for each reader.
        self._verified: dict[Bundle, list[tuple[int, int, int]]] = {}
        self._put_off: Counter[Bundle] = Counter()

    def folder(self, bundle: Bundle) -> Path:
        return self._bundles / bundle.name

    def content(self, bundle: Bundle) -> Path:
        return self.folder(bundle) / _CONTENT

    def bundles(self) -> set[Bundle]:
        found = set()
        for path in self._bundles.glob("*"):
            with suppress(msgspec.ValidationError):
                found.add(Bundle.parse(path.name))
        return found

    def add(self, kind: str, number: int, source: Path) -> Bundle:
        """Move a directory onto the shelf."""
        scratch = files.Scratch(self.scratch)
        staged = scratch.path / "bundle"
        staged.mkdir()
        shutil.move(source, staged / _CONTENT)
        index = _describe(staged / _CONTENT)
        bundle = Bundle(kind, number, digest_of(index))
        if self._is_durable:
            self._shelve(Offer(bundle, index), staged)
        else:
            (staged / _INDEX).write_bytes(msgspec.json.encode(index))
            staged.rename(self.folder(bundle))
        return bundle

    def verify(self, bundle: Bundle, *, thoroughly: bool = False) -> Index:
        """Raise FileNotFoundError if it is absent. If damaged, set it aside and raise Corrupt."""
        folder = self.folder(bundle)
        files.touch(folder)
        if index := self.sound_index(bundle, thoroughly=thoroughly):
            return index
        # Its other files may be the last copies of their kind.
        durable.make_folder(self._damaged)
        with suppress(FileNotFoundError):
            folder.rename(self._damaged / f"{bundle.name}-{os.urandom(4).hex()}")
        raise Corrupt(f"{folder} was damaged and has been set aside")

    def sound_index(self, bundle: Bundle, *, thoroughly: bool = False) -> Index | None:
        """None if the bundle is absent or damaged."""
        folder = self.folder(bundle)
        if (index := _read_index(folder, bundle)) is None:
            return None
        with suppress(FileNotFoundError, Corrupt), reading(folder):
            states = list(_states(folder, index))
            unchanged = not thoroughly and self._verified.get(bundle) == states
            if unchanged or _matches(folder, index):
                self._verified[bundle] = states
                return index
        return None

    def read(self, place: Place) -> bytes:
        path = self.content(place.bundle) / place.path
        with files.pinned(self.folder(place.bundle)), durable.opened(path) as descriptor:
            try:
                return os.pread(descriptor, CHUNK_BYTES, place.offset)
            except OSError:
                self.verify(place.bundle, thoroughly=True)
                raise

    def read_file(self, place: Place) -> bytes:
        index = _read_index(self.folder(place.bundle), place.bundle)
        data = (self.content(place.bundle) / place.path).read_bytes()
        measured = len(data), hashlib.sha256(data).hexdigest()
        if index is None or index.held.get(place.path) != measured:
            raise Corrupt(f"{place.bundle.name}/{place.path} is damaged")
        return data

    def remnants(self, bundle: Bundle) -> list[Remnant]:
        remnants = []
        for folder in sorted(self._damaged.glob(f"{bundle.name}-*")):
            found = _describe(folder / _CONTENT)
            index = found if digest_of(found) == bundle.digest else _read_index(folder, bundle)
            remnants.append(Remnant(folder.name.partition("-")[2], index, found))
        return remnants

    def read_remnant(self, name: str, place: Place) -> bytes:
        path = self._damaged / f"{place.bundle.name}-{name}" / _CONTENT / place.path
        with durable.opened(path) as descriptor:
            return os.pread(descriptor, CHUNK_BYTES, place.offset)

    def write(self, chunk: Chunk) -> None:
        """All senders of a bundle write the same bytes, so they share one staging folder."""
        staged = self.scratch / chunk.place.bundle.name
        path = staged / _CONTENT / chunk.place.path
        with files.pinned(staged), durable.opened(path, os.O_WRONLY) as descriptor:
            if chunk.place.offset > os.fstat(descriptor).st_size:
                raise OSError(f"{path} lacks an earlier chunk")
            os.pwrite(descriptor, chunk.data, chunk.place.offset)

    def install(self, offer: Offer) -> dict[str, int]:
        """Shelve the bundle if it has all been written. Else return the short files' sizes."""
        bundle, index = offer.bundle, offer.index
        with suppress(FileNotFoundError, Corrupt):
            self.verify(bundle)
            durable.sync(self._bundles)  # whoever put it there may have died first
            return {}
        staged = self.scratch / bundle.name
        for folder in ".", *index.folders:
            (staged / _CONTENT / folder).mkdir(parents=True, exist_ok=True)
        with files.pinned(staged):
            self._adopt_drafts(offer, staged)
            unfinished = {}
            for name, (size, _) in index.held.items():
                with durable.opened(staged / _CONTENT / name, os.O_CREAT) as descriptor:
                    if (arrived := os.fstat(descriptor).st_size) < size:
                        unfinished[name] = arrived
            if unfinished:
                return unfinished
            if digest_of(index) != bundle.digest or not _matches(staged, index):
                files.remove(staged, self.scratch)
                raise Corrupt(f"{bundle.name} arrived damaged")
            self._shelve(offer, staged)
        return {}

    def sweep(self, marks: Marks) -> None:
        """Remove what was pruned or abandoned, unless it is in use."""
        durable.make_folder(self.scratch)
        for bundle in self.bundles():
            if not marks.keeps(bundle):
                self._verified.pop(bundle, None)
                files.remove_if_idle(self.folder(bundle), self.scratch)
            elif bundle.kind == MAP and bundle.number < marks.first_with_hops:
                self._prune_hops(bundle)
        for path in self._damaged.glob("*"):
            with suppress(msgspec.ValidationError):
                bundle = Bundle.parse(path.name.partition("-")[0])
                if self.folder(bundle).exists() or not marks.keeps(bundle):
                    files.remove(path, self.scratch)
        for path in self.scratch.iterdir():
            files.remove_if_idle(path, self.scratch)

    def _prune_hops(self, bundle: Bundle) -> None:
        if parts := list((self.content(bundle) / HOPS).glob("*")):
            self._put_off[bundle] += 1
            idle = files.held_if_idle(
                self.folder(bundle), is_overdue=self._put_off[bundle] > SWEEPS
            )
            with files.unless_unwritable(), idle as is_idle:
                if is_idle:
                    del self._put_off[bundle]
                    (self.content(bundle) / PRUNED).touch()
                    durable.sync(self.content(bundle))
                    for part in parts:
                        part.unlink(missing_ok=True)

    def _adopt_drafts(self, offer: Offer, staged: Path) -> None:
        """Link the map's files that a sound draft has, unless they have begun to arrive."""
        lacking = [name for name in offer.index.held if not (staged / _CONTENT / name).exists()]
        for draft in self.bundles() if offer.bundle.kind == MAP and lacking else ():
            if draft[:2] == (DRAFT, offer.bundle.number) and (index := self.sound_index(draft)):
                for name in lacking:
                    if index.held.get(name) == offer.index.held[name]:
                        with suppress(FileExistsError, FileNotFoundError):
                            os.link(self.content(draft) / name, staged / _CONTENT / name)

    def _shelve(self, offer: Offer, staged: Path) -> None:
        _each(durable.sync, staged / _CONTENT, [*offer.index.held, *offer.index.folders, "."])
        durable.replace(staged / _INDEX, msgspec.json.encode(offer.index))
        states = list(_states(staged, offer.index))
        durable.make_folder(self._bundles)
        try:
            staged.rename(self.folder(offer.bundle))
            self._verified[offer.bundle] = states
        except OSError:
            self.verify(offer.bundle)  # all is well if another process was quicker
        durable.sync(self._bundles)


def _read_index(folder: Path, bundle: Bundle) -> Index | None:
    """None if it is absent or damaged."""
    with suppress(FileNotFoundError, ValueError, Corrupt), reading(folder):
        index = msgspec.json.decode((folder / _INDEX).read_bytes(), type=Index)
        if digest_of(index) == bundle.digest:
            return Index(index.folders, index.files, (folder / _CONTENT / PRUNED).exists())
    return None


def _describe(content: Path) -> Index:
    names = [path.relative_to(content).as_posix() for path in sorted(content.rglob("*"))]
    folders = [name for name in names if (content / name).is_dir()]
    names = [name for name in names if name not in folders]
    index = Index(folders, dict(zip(names, _each(_measure, content, names), strict=True)))
    return msgspec.convert(msgspec.to_builtins(index), Index)  # refuses names that peers would


def _matches(folder: Path, index: Index) -> bool:
    return _each(_measure, folder / _CONTENT, index.held) == list(index.held.values())


def _each(work: Callable[[Path], T], content: Path, names: Iterable[str]) -> list[T]:
    with ThreadPoolExecutor(FILES_AT_ONCE) as pool:
        return list(pool.map(work, [content / name for name in names]))


def _states(folder: Path, index: Index) -> Iterator[tuple[int, int, int]]:
    for name in index.held:
        status = (folder / _CONTENT / name).stat()
        yield status.st_ino, status.st_size, status.st_ctime_ns


def _measure(path: Path) -> tuple[int, str]:
    with path.open("rb") as file:
        return path.stat().st_size, hashlib.file_digest(file, "sha256").hexdigest()


def digest_of(index: Index) -> str:
    whole = Index(index.folders, index.files)
    return hashlib.sha256(msgspec.json.encode(whole, order="deterministic")).hexdigest()[:32]
