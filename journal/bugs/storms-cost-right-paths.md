# Takeovers all round long cost a few right paths (open)

## Who found it

A developer, a model, who let the simulator's storms last for 250 s.

## How it showed

On 24 seeds of 100 prefixes, 98.8% of paths were right under such storms, and 99.2% without faults. Each set's worst round had 92%.
Most of the other paths have an `unknown` hop: the pair has met a router by a longer branch that its path lacks.

## Cause

Not established. The same mistakes show without faults, on other seeds, so the difference may be chance.

## Fix

None. The map takes branches only from flows toward a tree's own prefix, and a successor does not repeat a finished search. So a successor was
made to choose the prefix that its predecessor had probed most. That gave 98.84% for 98.78%, and was taken out.

## Test

None: no seed was found that is wrong only because of a takeover.

## Cost

None.
