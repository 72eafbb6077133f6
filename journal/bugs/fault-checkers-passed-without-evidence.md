# Two fault checkers passed without evidence

**Found by** a review of the checks, from reading.

**How it showed.** A traced target passed if its last hop had answered its vantage toward any prefix. Maps counted as whole and in order if every reading was a 404, or every download failed.

**Cause.** The first compared no targets. The second counted readings of any kind, and `hopfleet map` ends as soon as its map is out, so readers had little time to get one.

**Fix.** The reply must be to an address in that prefix. Readers must have downloaded the round's own map. Where the fleet ends with its round, they go on against `serve --state` at the same address, so that the verdict rests on no race. That last download tests what the replicas stored, and not their own API. The demo's readers now keep one record over all rounds, so a 404 after a map is a step back.

**Test.** `tests/faults/test_promises.py`: `test_a_falsified_destination` and `test_readers_who_never_got_the_map_prove_nothing`.

**Cost.** One start of `serve` after each round with faults.
