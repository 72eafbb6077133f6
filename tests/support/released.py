"""Files that earlier releases wrote. See tests/data/README.md."""

import tarfile
from pathlib import Path


def unpack(directory, release="first"):
    with tarfile.open(Path(__file__).parents[1] / "data" / f"{release}-release.tar.xz") as archive:
        archive.extractall(directory, filter="data")
    return directory
