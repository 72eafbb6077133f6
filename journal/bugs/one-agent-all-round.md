# A round that one agent makes alone can name false last hops (open)

## Who found it

A developer, a model, while fixing [agents that start late](lone-first-agent.md).

## How it showed

Three agents of four stayed away. Three providers that drop the fourth's probes were published as last hops. The map was `partial`.

## Cause

One vantage's packets are the same whether a router stops it or is the last hop of a dark target.

## Fix

None. Waiting for a second agent would let absent ones hold a round up for good. Calling every dark target `inconclusive` would take most targets from any round with one agent left.
That was counted later, with the census of one vantage on a `plain` and a `rough` network: it would withdraw 2,173 and 2,161 of 3,000 ends, all of them true.
No further probe tells the two apart. Take the same network, with the prefix served by the router that drops: every probe that this vantage can send toward it draws the same reply. Probes toward other space say nothing of a filter for this prefix.

## Test

`tests/shard/test_lone_vantage.py`, an expected failure.

## Cost

None.
