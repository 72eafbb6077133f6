"""Files that earlier releases wrote. See tests/data/README.md."""

import shutil
from pathlib import Path

DATA = Path(__file__).parents[1] / "data"


def unpack(directory, release="first"):
    shutil.unpack_archive(DATA / f"{release}-release.tar.xz", directory)
    return directory
