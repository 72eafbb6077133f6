# A silent per-packet branch made an address seem to stand for two hops

## Who found it
`test_every_path_crosses_per_packet_branches_of_two_lengths`, once its flows were redrawn.

## How it showed
Two thirds of a drawing's paths passed one router twice.

## Cause
It answered at one hop by the short branch, and two hops on by the long one. The other branch was silent at both. The trial of such an address tried each silence again, and so passed about once in 25.

## Fix
The trial fails once more than 6 of its probes go unanswered, beside 24 replies.

## Test
That one, in `tests/maps/test_per_packet.py`.

## Cost
Where a fifth of the replies are lost, about half of the true trials fail. Each vantage has its own.
