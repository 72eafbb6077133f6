# Progress, the expected end, and dry runs

## The problem

At 31 s a round said that 83 s were left, and took 450. A second round made no use of the first one's length. Both stood at 100% for about 40 s.
A dry run from a map of 300 prefixes gave three days and 139 million probes for 230,000.

## The end

Shards' progress counts finished targets and blocks, and the quick ones finish first. The table gives the expected length as a multiple of the true one,
at every twentieth of a simulated round while progress was between 25 and 90%. The rule was chosen on the first two rounds.

| round | time / progress | time / progress² |
|---|--:|--:|
| `plain`, 400 prefixes, seed 1 | 0.2 to 0.8 | 0.8 to 1.1 |
| `plain`, 3,000, seed 2 | 0.4 to 0.7 | 0.8 to 1.5 |
| `plain`, 3,000, seed 3 | 0.3 to 0.8 | 0.6 to 1.0 |
| `operators`, 600, seed 4 | 0.2 to 0.6 | 0.4 to 0.7 |
| `plain`, 3,000, seed 61 | 0.5 to 0.9 | 1.0 to 1.8 |
| `plain`, 400, seed 62 | 0.2 to 0.6 | 0.6 to 1.0 |
| `operators`, 600, seed 63 | 0.4 to 0.8 | 0.9 to 1.5 |

The last three ran at c37a4db, after the planner had changed. No large round was measured.

Not built: weights for each step of the planner, which any change of its order would outdate; and the recent pace, since progress stands nearly still for a fifth of some rounds.

The last round is the better guide: on five networks, a warm round on the unchanged network took 0.9 to 1.5 times the cold one.

Up to 15% of these rounds came after every block was done, so progress keeps a tenth for that and says what the round is doing. A figure that crept on with the clock would have measured nothing.

## Dry runs

Measured rounds cost about 600 probes a prefix at 300 prefixes, 100 at 3,000, 54 at 100,000 and 50 at 2 million. That is a fixed part and about 50 for each target.
The time outside the hottest router's budget is waiting, which does not add up over targets. For the case above this gives 11.7 million probes.
It was not checked against a round of that size. The constant must follow the planner's cost.

## The last round's course

Its length alone said nothing of a round that is behind, and counted its pauses. The manifest now has the time of each twentieth of the probes, with gaps cut to a minute.
The end is now plus what the last round still took from as many probes. Within 3% of them the clock decides, since a tail has almost none: interpolating there put a 500 s round's end 105 s early.

Scaling by this round's pace was left out, as one pause would then multiply the rest. The rule has unit tests only, and was not compared with real rounds.

## The end by pace

Time over progress² [was far off](../bugs/expected-end-was-a-guess.md), and [time over progress](../bugs/first-round-had-no-expected-end.md) replaces it.
