# A tight router that shares its address was seldom learned

## Who found it

A developer of the budget, a model.

## How it showed

A drawn router near a vantage gives each source 1 reply a second, and answers from the probe's target. It dropped 76 to 81% of its requests in a second round, on three seeds.
On `field`, seed 99502, one like it dropped two thirds on some draws. On the others its limit was learned, and held up two fast routers as well.

## Cause

All such routers have one account. A fast one among them outruns the rungs that the tight one needs.
And no footprint names them, so a silence there gets no twin and shows no miss. A lone one dropped 28 to 87%.

## Fix

A silence at a vantage and hop where such an address last answered is now a miss, and only the replies to vantages with misses are held against it.
The limit is then learned, and holds for all routers with that address: see [the figures](../budget/limits-from-drops.md).

Naming the account in a search's footprints was tried on `field`, and the router still dropped 69%.

## Test

`tests/budget/test_second_rounds.py::test_a_tight_router_that_answers_as_the_target_like_a_fast_one`.
