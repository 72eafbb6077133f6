# `diff` called a customer the same that was 80 ms slower

## Who found it
A pilot on Linux routers.

## How it showed
100 of 120 pairs behind a link whose delay went from 6 to 46 ms had no change, although both maps had that delay.

## Cause
Only a pair's own replies were compared, and most pairs have none from beyond their first hops. No evidence counted as no change.

## Fix
`maps/changes/delays.py` adds up the changes of a pair's links, along the way on which they come to the most, and adds the target's time behind the last hop.
The map keeps each link's delay for each vantage, and that last time for each prefix. An older map's views are worked out from its replies.

| tried, on four networks with one failed link | pairs wrongly in doubt | kept |
|---|--:|---|
| the difference of the published delays | up to 25% | no: they are means over other vantages, whose ways back differ |
| only one vantage's two views of a link | up to 14% | not alone: the worst of many ways adds up jitter |
| and only links that changed by 10 ms | up to 1.4% | yes |
| and a vantage's own times count only at two routers | up to 0.7% | yes: single ones were routers that answer slowly |

A link's median hid one slow wire of a bundle, so a quartile that is far off stands for it. A fall at one link is no `latency` unless its far end's own times fell.

`python -m bench.changes --slower`, with 400 prefixes, on seeds 911 to 915 (`plain`, `field`, `operators`, `rough`, and a cold round), two links each. The last two rules were tuned on these.

| pairs | `latency` | `unconfirmed` | same |
|---|--:|--:|--:|
| 3,301 slower, before | 387 | 159 | 2,755 |
| the same, after | 1,581 | 1,408 | 312 |
| 44,699 others, before | 15 | 164 | 44,520 |
| the same, after | 15 | 1,543 | 43,141 |

The emulator caps a path's delay. So some of those pairs were no slower, and links behind the slow one seem quicker from far vantages, which leaves many of their pairs in doubt.
Of the 312, those that were looked at were past that cap, or had the link on a branch that neither map knew for them. 236 were behind one router that answers from the target's address.

Then new seeds, 931 to 933 (`plain`, `field`, and a cold round), with `--set longest_delay_s=0.3`:

| pairs | `latency` | `unconfirmed` | same |
|---|--:|--:|--:|
| 3,600 slower | 3,147 | 417 | 36 |
| 25,200 others | 0 | 267 | 24,933 |

Added after that: a step that no flow timed in both rounds is in doubt if two vantages' times to its far end agree on a change. It found no further pair on the tuning seeds, and doubted 26 more on one network. It is kept for the case in its test.
Tried and dropped: any two routers whose own times agree on a change, in place of the two furthest. It caught 11 more pairs, and doubted 239 more of the others.

## Test
`tests/maps/test_thin_evidence.py`.

## Cost
No probes. `diff` of 7,000 pairs took as long as before, about a second.
