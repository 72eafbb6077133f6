# A flood at one agent held the round up, and filled its memory

## Who found it

An independent tester of the wire, a model. Lasting `ENOBUFS` was a lead from reading.

## How it showed

Bursts of foreign packets overflowed one agent's socket, and the round had not ended after 240 s. Four seconds
of flood took an agent to 659 MB.

## Cause

Silence during an overflow proves nothing, so the probe was planned again, without limit. So was one that met
a full send buffer. The agent read until its socket was empty before it parsed anything.

## Fix

When full buffers have spoiled one probe 5 times over 30 s, that probe and the others that they spoil are
`UNSENDABLE`, until 30 s pass without one. They are still no silent hop, and the round treats the vantage like
any that cannot send. The agent reads 2,000 packets at a time, and ends only the waits that ran out before the
last one that it read. It logs its first overflow.

Not built: a socket filter on the tunnel. The kernel counts a filtered datagram as a drop, which would look
like an overflow.

## Test

`tests/agent/test_prober.py::test_a_probe_is_not_planned_again_for_ever`, and
`tests/agent/test_sender.py::test_a_flood_is_read_in_bounded_parts_and_hides_no_reply`.

## Cost

None without a flood.
