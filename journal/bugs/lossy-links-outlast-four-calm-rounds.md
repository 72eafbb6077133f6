# Lossy links outlast four calm rounds

**Open.** With 5% of the links losing a quarter of their packets, seed 11 of `test_weather` took 774 s at c5611805, against 162 s when calm. At e7562cce it took 737 against 226.
So the round is little slower, but it gained nothing, and now misses the bound of four times. At 263492ad it took 1,123 s, and called the looping 3fff:0:4c0c::/48 `dark`. The test is unchanged, and fails.

## Cause
`View._insist` takes loss for a rare branch, and sends 144 single probes 1.5 s apart. A loop over a lossy link is probably rejected too, since far probes draw nothing, and is traced anew.

## What failed
Sending those probes in waves exposed the loop, and the round had not ended after 1,800 s. Accepting a loop that fades as well gave 1,349 s.
