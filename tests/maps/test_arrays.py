"""Large arrays are worked on in pieces, with the results that numpy gives for the whole."""

from concurrent.futures import ThreadPoolExecutor

import numpy as np
import pytest

from hopfleet.core import arrays


@pytest.fixture(params=[1, 30, 10**9])
def keys(request, monkeypatch):
    monkeypatch.setattr(arrays, "_MANY", 2_000)
    monkeypatch.setattr(arrays, "_PIECE", 1_024)
    return np.random.default_rng(0).integers(-request.param, request.param, 10_001)


def test_sorting(keys):
    order = arrays.in_order(keys)
    assert (np.sort(order) == np.arange(len(keys))).all()
    assert (keys[order] == np.sort(keys)).all()
    assert (arrays.first_rows(keys) == np.unique(keys, return_index=True)[1]).all()


def test_searching(keys):
    among = np.sort(keys[::3])
    assert (arrays.search(among, keys) == among.searchsorted(keys)).all()


def test_joining(keys):
    with ThreadPoolExecutor(2) as pool:
        assert (arrays.joined(np.split(keys, [0, 7, 7, 500]), pool) == keys).all()


@pytest.mark.parametrize("dtype", [np.int32, np.int64, np.uint64])
@pytest.mark.parametrize("count", [0, 1, 5_000])
def test_among_agrees_with_numpy(dtype, count):
    random = np.random.default_rng(count)
    values, others = (random.integers(-3_000, 3_000, n).astype(dtype) for n in (9_000, count))
    assert (arrays.among(values, others) == np.isin(values, others)).all()
