from contextlib import nullcontext

import pytest

from hopfleet.control.daemon import check_etcd
from hopfleet.core.errors import InputError


@pytest.mark.parametrize(
    ("said", "refusal"),
    [
        ("etcd Version: 3.3.25", "is etcd 3.3.25; hopfleet needs 3.4"),
        ("etcd Version: 3.4.23", None),
        ("etcd Version: 3.10.0-rc.1", None),
        ("unsupported architecture", "gives no version"),
    ],
)
def test_only_an_etcd_with_learners_is_taken(tmp_path, monkeypatch, said, refusal):
    (tmp_path / "etcd").write_text(f"#!/bin/sh\necho {said}\n")
    (tmp_path / "etcd").chmod(0o755)
    monkeypatch.setenv("PATH", str(tmp_path))
    with pytest.raises(InputError, match=refusal) if refusal else nullcontext():
        check_etcd()
