"""Files that the first release wrote. See tests/data/README.md."""

import tarfile
from pathlib import Path


def unpack(directory):
    with tarfile.open(Path(__file__).parents[1] / "data" / "first-release.tar.xz") as archive:
        archive.extractall(directory, filter="data")
    return directory
