import pytest

from tests.support.stormy import broken_promises, stormy_round


@pytest.mark.parametrize("seed", range(12))
def test_a_round_under_faults_keeps_every_promise(tmp_path, seed):
    assert broken_promises(stormy_round(seed, tmp_path)) == []
