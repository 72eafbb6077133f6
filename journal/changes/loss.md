# Telling loss from a limit on replies

## Problem
Sixty percent of loss on a watched pair gave no event, and one run of mtr found the link. A watched pair was asked once a minute, and the monitor was built to see past silence.
A probe goes unanswered for many other reasons: a router's limit, other people's use of that limit, a policer at the vantage, a short outage, a per-packet balancer. An alarm must follow none of them.

## Design
A sentinel at each pair's last responder goes every 2 s. A miss starts a tally of the path's hops, one turn in 1.25 s, in a new order each turn.
The counts are read as a level that never falls, plus responders that lose more than their level (`evidence/loss.py`, by Viterbi). `trace --count` uses the same reading.
An event needs more than the reading: it must hold without the worst responder and without the turns of an outage, and in the latest turns.

## What was tried
All in virtual time, on `small` with 300 or 600 prefixes and 24 watched pairs, with `python -m bench.loss`. Loss is that of round trips.

| step | result |
|---|---|
| Any two responders that lose alike | 49 of 50 exact on `plain` 1, and 26 of 28 on `internet` 1. But two last routers whose buckets other people drain gave a false event, in a drawn test. The packets are the same as with loss |
| So a reply that needs no router's token must share the loss, or three routers | No false event there. Last links of dark targets were now missed, since one Echo flow seldom crosses the same link |
| Up to 24 flows are tried as that witness: to answering targets behind the same last hop, and Echo Requests to each router that loses | Those of the missed links that were run again were found. One whose only router past it ignores Echo Requests cannot be |
| The whole tally counted | A slow tally on a second pair named a link after its event had closed, and gave 14% for 49%. The last 20 turns now have to agree |
| Three last responders first, until they have lost twice | Spares hubs under a usual 1% of loss, but costs up to a minute. Skipping that once a minute named 11 of 12 links of 5 to 8% in time, against 8 of the same 12 |
| Ending an event by the least loss among the three hops before | Never ended behind another lossy link. It now goes by the level there |
| Tallies that leave a tight router to the calendar | Side by side, they drew two probes a second from routers known to allow one: 4,280 drops in 2,000 s, with 100 pairs on `internet` 5. Each now takes an eighth of a router's rate at most: 184 in 1,500 s, beside 451 in 3,000 s with no loss sentinels |
| Trusting a trace's silent hops | Under heavy loss a trace lacks a router, and the event named a link across it. Silent hops are now asked too |

Not built: pairs of probes back to back, to see a bucket run dry. A bucket that others drain refills within the gap, and so looks like loss all the same.

## Results

| network | exact within 180 s | seconds: median; most | otherwise |
|---|--:|--:|---|
| `plain` 6, before the last two steps | 49 of 50 | 41; 138 | one missed; one further event named a wrong link; 8 were named twice |
| `plain` 3, before the last four steps | 48 of 50 | 49; 132 | two of 7% missed |
| `internet` 3, without churn, the same | 35 of 50 | 47; 160 | one among rivals, two wrong, 12 missed; one further event, of 3%, named a link that lost nothing |
| Linux routers, 10 and 30% one way (`python -m bench.loss_on_linux`) | 2 of 2 | 162 and 59 | `trace --count 60` and mtr showed the same links |

No `loss` event came in two calm hours of `internet` (seed 1, and seed 5 with 100 pairs and churn), nor in half an hour of its rounds.

On `internet` 3, the misses that were looked at lay on one pair of a vantage with a policer of 10 replies a second, which a tally of 17 hops exceeds; on a pair with only seven hops and a dark end; or lost under 10%.
A tally should ask fewer hops at a time there, by halving. Loss on a path's first link has only one hop to be compared with, which is slow and may name the next link.

## Cost
Before the last two steps, with 24 pairs on `internet` 1, the monitor sent 147 probes a second in place of 118, and unlisted tight routers dropped 105 replies in an hour, against 13 in half an hour. With 100 pairs it was 365 in place of 183.
In half an hour of rounds, 43 routers were overrun in place of 39. The time of a round was not compared.
