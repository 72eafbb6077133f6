"""Packed results come back as the rows that they stand for."""

from hopfleet.core.findings import NO_PREFIX, Purpose
from hopfleet.core.probes import Method, Outcome, Result
from hopfleet.planner.hop_rows import HopRows
from hopfleet.planner.notebook import to_findings

TARGET, UNSPECIFIED = bytes([0x20]) + bytes(15), bytes(16)


def test_the_table_is_that_of_plain_rows():
    packed, rows = HopRows(), []
    for n in range(11):
        sent = (1 << 62) + n, Method.TCP, TARGET, 0xFFFF - n, n
        answer = Outcome(n % 3), [None, UNSPECIFIED, TARGET][n % 3], n / 7, 4, 1, 255
        labels = tuple(range(1 << 19, (1 << 19) + n % 4))
        times, step = (1.8e9 + n / 1000, n / 3), ["census", None, "proof", "census"][n % 4]
        result = Result(*sent, *answer, 9, labels, False, *times)
        packed.add(600 + n, NO_PREFIX - n, Purpose.SAMPLE, result, step)
        rows.append((600 + n, NO_PREFIX - n, Purpose.SAMPLE, *sent, *answer, labels, *times, step))
    table = packed.table()
    table.validate(full=True)
    assert len(packed) == 11 and table == to_findings({"hops": rows})["hops"]
