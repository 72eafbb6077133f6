"""The shard that serves live traces while no round runs."""

from hopfleet.core.job import Settings
from hopfleet.lab.emulator.drawing import Drawing
from hopfleet.lab.emulator.tables import PortReply
from hopfleet.lab.simulator import simulate
from hopfleet.planner.probing import Progress
from hopfleet.shard.shard import Shard


def trace_live(network, *batches, out, look=0, took=None):
    """The run, and the trace of each (vantage, target). Those of a batch start at once."""
    traces = []

    class Idle:
        def __init__(self, prober, *_):
            self.prober = prober

        async def run(self):
            for pairs in batches:
                began = self.prober.now
                names = [(network.vantage_name(vantage), target) for vantage, target in pairs]
                for trace in [shards[0].trace(*pair, look) for pair in names]:
                    traces.append(await trace)
                if took is not None:
                    took.append(self.prober.now - began)
            await self.prober.sleep(5)

        async def catch_up(self):
            return False

        def follow(self, table, rows):
            pass

        def identify(self, identities):
            pass

        def progress(self):
            return Progress(0, 0, 0)

    def make_shard(*arguments):
        shards.append(Shard(*arguments, make_plan=Idle))
        return shards[-1]

    shards, job = [], network.job(settings=Settings()).without_targets()
    return simulate(network, job, out, make_shard=make_shard, limit_s=300), traces


def test_a_live_trace_draws_no_alias_probes(tmp_path):
    network = Drawing().sites("core edge").network()
    run, [trace] = trace_live(network, [(0, network.target(0))], out=tmp_path)
    assert run.counters.probes == len(trace) == 5


def test_live_traces_to_a_routers_own_address_keep_its_budget(tmp_path):
    drawing = Drawing(12, "gw# core").sites("core pop edge")
    drawing.set("core gw#", inventory=True)
    drawing.set("pop", inventory=True, rate=10, burst=5, port_reply=PortReply.PROBED)
    network = drawing.network()
    loopback = network.addresses_of(drawing.names.index("pop"))[0]
    run, traces = trace_live(network, [(n % 12, loopback) for n in range(36)], out=tmp_path)
    assert len(traces) == 36 and all(hop.responder for trace in traces for hop in trace)
    assert not len(run.counters.overruns)


def test_a_live_trace_that_has_timed_out_asks_no_further_hop(tmp_path, monkeypatch):
    monkeypatch.setattr("hopfleet.shard.live.TRACE_TIMEOUT_S", 2, raising=False)
    drawing = Drawing().sites(" ".join(["core", *(f"r{n}" for n in range(30))]))
    network = drawing.set("r#", late_s=1).network()
    run, [trace] = trace_live(network, [(0, network.target(0))], out=tmp_path)
    assert str(trace) == "the trace did not end in time" and run.counters.probes < 15
