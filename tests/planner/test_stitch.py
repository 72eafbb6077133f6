from types import SimpleNamespace as Stub

import pytest

from hopfleet.planner.stitch import _hot_router_before, _hot_router_past_silence

HOT, COLD, FAR = (bytes([n]) * 16 for n in (1, 2, 3))


@pytest.mark.parametrize(
    ("nears", "met", "spared"),
    [
        ([(HOT, 1), (COLD, 1)], {HOT}, [(4, HOT)]),
        ([(HOT, 1), (COLD, 1)], {HOT, COLD}, []),
        ([(HOT, 1), (COLD, 1)], {COLD}, []),
        ([(HOT, 1), (COLD, 0)], {HOT}, []),
        ([(HOT, 1)], set(), []),
    ],
    ids=["met", "two were met", "not hot", "an answering router leads there too", "never met"],
)
def test_a_hot_router_before_a_silent_one_is_spared_only_if_it_must_be_there(nears, met, spared):
    tracer = Stub(
        graph=Stub(nears={FAR: nears}),
        approaches=Stub(step=lambda _vantage, hop, address: hop == 4 and address in met),
        ledger=Stub(identity=lambda address: address),
        is_hot=HOT.__eq__,
    )
    trace = Stub(tracer=tracer, flow=Stub(vantage=0), results={5: Stub(responder=None)})
    assert _hot_router_past_silence(trace, 6, FAR, None) == spared


@pytest.mark.parametrize(("fars", "spared"), [([FAR], None), ([FAR, COLD], HOT)])
def test_an_interface_with_one_successor_does_not_name_the_hot_router(fars, spared):
    other = bytes([4]) * 16  # in the hot router's identity
    graph = Stub(nears={FAR: [(other, 0)]}, fars={other: fars}, links=set())
    graph.is_shared = lambda _: False
    tracer = Stub(
        graph=graph,
        approaches=Stub(steps=[{HOT: None}], step=lambda _vantage, hop, _address: hop == 5),
        ledger=Stub(account=lambda _: Stub(addresses={HOT, other})),
        is_hot=lambda _: True,
    )
    assert _hot_router_before(Stub(tracer=tracer, flow=Stub(vantage=0)), 6, FAR, None) == spared
