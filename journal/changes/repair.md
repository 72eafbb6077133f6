# Repair in place of passes

## The problem

A shard checked its routes once, after its last block, and traced again every tree that showed an interface whose first probe now drew another answer.
Each pass had its own closing waits. A bundle that loses a link deals all its flows anew, so one such link outdated most trees, also those finished long before.
A full-size round meets some 200 changes in 20 minutes.

Figures are single runs, in virtual time unless said otherwise. "50x" is `churn` at 50 times its rates. Per pair, a `small` round at 50x meets about ten times the changes of a full-size round.

## Designs, on `small` 1 at 50x (tuned on). Calm, it took 226 s and 240,000 probes

| design | seconds | probes | paths right | of 10,000, mixing states |
|---|--:|--:|--:|--:|
| passes | 688 | 627,000 | 96.6% | 46 |
| check each class when its block is done, and each interface that has fallen silent, until the round ends | 1,186 | 513,000 | 87.8% | 922 |
| **check each tree once, as it is written** | 217 | 242,000 | 99.0% | 0 |

The second design chased the network. A probe that has moved does not say when. So a late check outdates trees that were right, their repair lengthens the round,
and the longer round meets more changes. A check is useful only if it comes at once. That design was not committed.

Telling *other* trees of a change has the same flaw. On `small` 4 at 50x it started some 60 repairs in 250 s. Limited to trees of the last 30 s, the whole round had 8.

## What else was tried

| tried | result | kept |
|---|---|---|
| repairing trees that only infer a lost interface | tails of unmoved classes were traced again, as their interfaces had merely not answered lately. Such a path was true before | no |
| a repair that repeats all of its shard's searches and doubted proofs | 2,000 probes for each tree. Without these two, and without checks after mere repeats, `small` 3 at 50x fell from 1,304 s to 361. They were not measured apart | searches only after an outage |
| no search again after an outage | drawn networks lost up to 30% of their links | no |
| taking any parallel link for the same way | the planner and the builder both took a replaced router and its successor for parallel links | only if both answered in the same period |
| checking only the vantages that have walked again | a second change mixed their steps with the others' | no |
| confirming each tree's move by itself | twelve trees sent 224 repeats each to one router, for 35 s | one at a time; the first spares the rest |
| checking only a tree's own prefix | members kept census answers from before the change | members are sampled too |
| letting all vantages walk again where a whole class has moved, without its census | written, but never run. It should save about half of such a repair | no |

A successor's saved results also answered its repairs' probes, with the old route. They no longer serve a prefix that has been outdated since.

## Where it stands

| network | calm | with churn | paths right | mixing |
|---|--:|--:|--:|--:|
| `small` 2, 10x, 2 changes | not run | 135 s | 98.4% | 0 |
| `small` 5, 50x, 19 changes | 162 s | 299 s | 98.0% | 0 |
| `small` 3, 50x, 16 changes | 189 s | 361 s | 95.1% | 56; also only 98.3% of the links |
| `small` 4, 50x, 32 changes | not run | 741 s | 96.9% | 1 |
| 40 agents and 12,000 prefixes, 10x, 17 changes | not run; all blocks done at 221 s | 463 s | 98.2% | 7 |

On real processes, with 6 agents and 600 prefixes on a new seed at 50x, a cold round took 155 s and a warm one 280 s. Both passed every gate.

The table's runs are from several stages of the work. None had a false link, silence or last hop.
The goals of 1.3 times a calm round and no mixed path are missed at these rates. Tracing a class again takes 60 to 105 s, since its census waits out an outage,
and it cannot begin before its block is done. Two in a row double a short round.

A calm round still ends up to 40 s after its last silence. Showing at once that the same flow gets further would save that, but one silence without such proof keeps the whole wait. It was not built.
