"""Releases of dependencies that hopfleet is known to fail with."""

import tomllib
from pathlib import Path

import pytest
from packaging.requirements import Requirement

PROJECT = tomllib.loads((Path(__file__).parents[1] / "pyproject.toml").read_text())["project"]


@pytest.mark.parametrize(
    ("name", "release"), [("msgspec", "0.20.0"), ("numpy", "2.0.0"), ("xopen", "2.0.0")]
)
def test_it_is_not_admitted(name, release):
    (wanted,) = (each for each in map(Requirement, PROJECT["dependencies"]) if each.name == name)
    assert release not in wanted.specifier
