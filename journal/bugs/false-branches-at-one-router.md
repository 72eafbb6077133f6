# One router's other address as a branch of many paths

## Who found it
The panel: `plain` 77108 had 90% of paths right. The second shape showed in a test's network after flows were redrawn.

## How it showed
1. Every path through one router listed, beside the right address, the one from which it answers for its own prefixes. On a drawn network no path was right.
2. With three vantages, a router that answers from the way back had the other vantages' address listed as a branch: 5 points of paths.

## Cause
1. An address that nothing follows joined the part of its router that has several ways out, since that is no egress. But the next router answered from its egresses too, and those passed for several ways out.
2. Two addresses needed four viewers to be faces, which a smaller fleet never has.

## Fix
1. A last hop joins such a part only if the part has answered toward one of its trees.
2. All vantages of a smaller fleet are enough.

`plain` 77108 now has 99.1% of paths right. `crowded` 77105 is still under its gate, for another reason: many paths are `unknown` at one silent router among branches of unequal length.

## Test
`tests/planner/test_turns.py`.

## Cost
No probes.
