# A link's drain counted one direction

## How it showed
`crossing A B` gave 72 paths for a core link that 286 crossed.

## Cause
Links are directed, and named by the address that answers. The other direction has other addresses at both ends.

## Fix
`maps/wires.py` finds it: by the far address's subnet mate, if one end is tied to the right router, or else by both routers' aliases.
The subnet alone would not do, since neighbouring /127s look like one /126.

On that network, seven of the eight busiest core links then had exactly the true count from either end. The eighth had 169 of 192.

## Test
`tests/maps/test_wires.py`.

## Cost
Up to twice the time for a link.
