"""Each case is one simulated round on a drawn network, judged on three claims apart."""

import signal
from contextlib import contextmanager

import pytest

from tests.cases.expected import OVERDRAWN
from tests.support.scripted import Round

LIMIT_S = 600  # of virtual time
CPU_LIMIT_S = 20  # for one virtual second, past which the planner spins


def nothing_false(result, also):
    score = result.score
    assert result.run.finished, "the round did not end"
    assert result.run.lost_results == 0
    assert score.targets.accounted.share == 1
    assert score.targets.false_last_hops == score.links.false == score.false_silent_hops == 0
    assert score.targets.wrong_ends == score.paths.false_measured == score.links.unseen == 0
    assert score.aliases.precision.share == 1
    assert score.paths.accuracy.part + score.paths.unknown == score.paths.accuracy.whole


def right_answer(result, also):
    nothing_false(result, also)
    score = result.score
    assert score.targets.last_hops.share == score.links.recall.share == 1
    is_blinded = result.run.network.blinding.any()  # that vantage's paths are unknown
    assert score.paths.branch_recall.share == 1 or result.run.counters.failed_links or is_blinded
    assert score.paths.accuracy.share == 1 or is_blinded
    also(result)


def within_budget(result, also):
    assert result.score.load.overruns == result.score.load.echo_overruns == 0


@pytest.hookimpl(trylast=True)  # so that a round's claims run one after the other
def pytest_generate_tests(metafunc):
    if "claim" in metafunc.fixturenames:
        metafunc.parametrize("claim", [nothing_false, right_answer, within_budget])


def _excused_drops(item):
    """For a run that is expected to overdraw routers, by how much at most."""
    shapes = OVERDRAWN.get(item.originalname.removeprefix("test_"), {})
    words = item.callspec.id.split("-")
    return shapes.get(words[0]) if words[-1] == "within_budget" else None


@contextmanager
def _cpu_limit(seconds):
    """Yields what starts it anew."""

    def renew(*_):
        signal.setitimer(signal.ITIMER_PROF, seconds)

    before = signal.signal(signal.SIGPROF, lambda *_: pytest.fail("the round spins"))
    renew()
    try:
        yield renew
    finally:
        signal.setitimer(signal.ITIMER_PROF, 0)
        signal.signal(signal.SIGPROF, before)


@pytest.fixture(scope="session")
def play(tmp_path_factory):
    """Runs a round on a drawing."""

    def run(drawing, cpu_limit_s=CPU_LIMIT_S, **options):
        network, out = drawing.network(), tmp_path_factory.mktemp("map")
        options |= {"limit_s": LIMIT_S, "seed": network.seed}
        with _cpu_limit(cpu_limit_s) as renew:
            options |= {"progress": renew, "progress_every_s": 1}
            return Round(network, network.job(), out, drawing.names, **options)

    return run


@pytest.fixture(scope="session")
def latest():
    return {}


@pytest.fixture
def judge(request, claim, play, latest):
    """Takes a drawing and, as `also`, what else the right answer must show."""

    def run(drawing, also=lambda result: None):
        case = request.node.name.replace(claim.__name__, "")
        if case not in latest:
            latest.clear()
            latest[case] = None
            latest[case] = play(drawing)
        assert latest[case], "the round broke off"
        print(latest[case].score.render(examples=3))
        load = latest[case].score.load
        if most := _excused_drops(request.node):
            assert load.tight_drops.share <= most
            assert load.highest_peak <= 1 and not load.echo_overruns
            assert load.drops == load.tight_drops.part, "a router that is not tight dropped replies"
        else:
            claim(latest[case], also)

    return run
