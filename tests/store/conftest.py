import inspect
import os

import pytest

from tests.support.simulated_loop import simulate
from tests.support.store import Cluster


@pytest.hookimpl(tryfirst=True)
def pytest_pyfunc_call(pyfuncitem):
    """Run this folder's async tests in virtual time."""
    test = pyfuncitem.obj
    if inspect.iscoroutinefunction(test):
        simulate(
            test(**{name: pyfuncitem.funcargs[name] for name in inspect.signature(test).parameters})
        )
        return True
    return None


@pytest.fixture
def cluster(tmp_path, monkeypatch):
    monkeypatch.setattr(os, "fsync", lambda descriptor: None)  # no power is lost here
    return Cluster(tmp_path)
