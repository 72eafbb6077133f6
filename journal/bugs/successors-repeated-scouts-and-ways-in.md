# Successors began the scouts, and the flows into a loop, anew

## How it showed
With the shard killed every 20 s, the round of `test_a_round_on_a_tight_budget_ends_while_faults_go_on` had not ended after 600 s. With one killed every minute, a single loop held
seed 12 of `tests/simulator/test_weather.py` until its prefix's credit was gone.

## Cause
- A successor waited 8 s, and then sent two scouts in turn to each dark end, at 3.6 s each. It lived for 16 s. Their probes are not replayed.
- Further flows into a loop got random numbers without being marked as `drawn`, so the [replay](../fleet/replaying-saved-results.md) served none of them.

## Fix
Each vain scout is saved, and counts for a successor. Those flows are marked. A round without takeovers sends the same probes as before.

## Figures
Virtual seconds, one run each. The fault test's round takes 477.

| a shard killed every minute | before | after |
|---|--:|--:|
| seed 11 | 627, 3 targets `unstable` | 567, the same |
| seed 12 | 1,176, 1 target `abandoned` | 266 |
| seeds 13, 14, 15 | not run | 206, 235, 207 |

## Not done
A successor still tests a deaf vantage at the beacons anew, and repeats the probes toward a loop's own routers. No round was seen to hang on either.
