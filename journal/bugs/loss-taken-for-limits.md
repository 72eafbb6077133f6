# Plain loss was learned as limits of one a second

## Who found it

Another developer, a model, whose round with 30% loss behind one border timed out.

## How it showed

On a network of 120 prefixes, a third of the routers lost 30% of their replies. The round took 1,112 s of virtual time, and 470 s with the learning of limits
turned off. With 30% loss everywhere it took 961 s against 453.

## Cause

Misses were weighed against the whole fleet's loss, so these routers went down the ladder. Only outrunning a rung in a trial of 6 s
got them off it. A router whose probes come one after another, as a proof's do, never can.

## Fix

Loss does not fall with the rate. A bucket of 1 a second or more always has a token if it gave no reply in the last second, so a
miss at such a time is no limit's. The calendar keeps the times of each router's last 16 s of replies, and counts those misses. They are
never evidence of a limit. With enough of them a router returns to 10 a second, and where several routers of a /48 have them, their limits go.

Two attempts failed:

- Giving such a router an earlier and longer trial. The rounds took 1,470 and 1,045 s, since it was still not asked fast enough.
- Lifting all limits on one router's own evidence. Another piece of the same router also causes such misses. A core router of 10 a second in four
  pieces then dropped over half its requests.

## Test

`tests/budget/test_losses.py::test_three_replies_in_ten_are_lost_at_any_rate`.

## Cost

The two rounds take 545 and 549 s. Among lossy routers, a true limit is found only if over 40% of the probes show as misses.
