# An outage beyond the vantages' own routers was published as topology

## Who found it

An independent tester of the core under faults, a model.

## How it showed

For 15 s no probe got past hop 2. The map had false silent hops and as few as 71% right paths, and
was not `partial`.

## Cause

A silence counted if the vantage had heard any reply lately, and a vantage without any asked its
nearest routers. Those still answered.

## Fix

Only replies from at least a vantage's mean distance count. Without one, it repeats such probes
toward up to four prefixes. While none answers, its silences mean nothing and every step waits, also
if other vantages hear. After 40 s the silence is taken for the network's new shape, since routes
may have grown shorter.

## Test

`tests/shard/test_outages.py`: `test_an_outage_beyond_the_vantages_own_routers_is_waited_out`, of
which 7 of 20 runs failed before.

## Cost

A vantage that is cut off for good holds its work up for 40 s, once. Its checks now load far routers
and not its gateway.
