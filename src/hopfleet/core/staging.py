"""A directory that appears whole, or not at all."""

import tempfile
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path

from hopfleet.core.errors import InputError


@contextmanager
def new_directory(directory: Path) -> Iterator[Path]:
    """Yield a free path, which the block makes into the directory. An empty one is replaced."""
    if directory.exists() and any(directory.iterdir()):
        raise InputError(f"{directory} already exists, and is not empty")
    directory = directory.resolve()
    if directory.is_mount():
        raise InputError(f"{directory} is a mount point; name a new directory inside it")
    directory.parent.mkdir(parents=True, exist_ok=True)
    with tempfile.TemporaryDirectory(dir=directory.parent) as scratch:
        yield (staged := Path(scratch, directory.name))
        staged.rename(directory)
