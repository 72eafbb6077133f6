"""No number of live traces keeps a round from ending."""

from hopfleet.coordinator.hosting.roles import MAX_TRACES
from hopfleet.core.tasks import Future
from hopfleet.lab.emulator.drawing import Drawing
from hopfleet.lab.simulator import simulate
from hopfleet.shard.live_turns import LiveTurns
from hopfleet.shard.shard import Shard
from tests.support.instant import InstantProber


def test_a_round_ends_while_live_traces_ask_for_more_than_its_routers_budgets(tmp_path):
    drawing = Drawing(4).sites("core pop edge#", 4, targets=10)
    network, traces = drawing.set("core pop edge# gw# up#", inventory=True).network(), []

    async def keep_tracing(shard, vantage):
        await shard.prober.sleep(3)
        while True:
            traces.append(await shard.trace(network.vantage_name(vantage), network.target(0)))

    def make_shard(*arguments):
        shard = Shard(*arguments)
        for user in range(MAX_TRACES):
            shard.prober.tasks.spawn(keep_tracing(shard, user % 4))
        return shard

    run = simulate(network, network.job(), tmp_path, make_shard=make_shard, limit_s=600)
    assert run.finished and run.manifest.traced == 40 and not len(run.counters.overruns)
    assert len(traces) > 5 * run.round_s and all(isinstance(each, list) for each in traces)


def test_a_probe_that_waits_without_a_slot_holds_up_no_other_trace():
    prober = InstantProber(lambda *_: None)
    turns, later = LiveTurns(prober, has_round=True), Future()

    async def wait_in_vain():
        first = turns.take(Future)
        await prober.until(prober.now + 300)
        taken = turns.take(lambda: later)
        for each in first, later:
            prober.tasks.resolve(each, None)
        return taken is later

    assert prober.run(wait_in_vain())
