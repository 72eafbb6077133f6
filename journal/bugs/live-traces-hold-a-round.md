# Live traces kept a round from ending

## Causes
1. A shard is done once its agents know that their results are saved. It waited for that word on live results too, and ten users always had one under way.
2. Live probes go strictly first. Enough of them take every slot of a router that the round needs.

## Fix
1. Only results that get a receipt are waited for.
2. Once live probes have queued for 2 s, the round gets as long to itself (`shard/live_turns.py`).
   A pause after each probe would not do, since more users fill any pause. Equal rank in the calendar would put a single trace behind minutes of backlog.

On the network of `test_live_turns.py`, in virtual time, one run each:

| users who trace without a pause | the round | a trace |
|---|--:|--:|
| none | 109 s | |
| 1 | 110 s | 0.4 s |
| 10 | 108 s | 0.5 s |
| 64 | 111 s | 6.9 s |
| 64, without turns | not over after 900 s | 2.5 s |

With or without turns, 64 users at a default rate of 20 all run out of time, since their traces advance side by side.

At first all time in the queue counted. At 2 replies a second, one probe that only waited ran up 76 s, and the next trace timed out. Now only a queue that moves counts.

## Tests
`tests/shard/test_desk.py`, `tests/shard/test_live_turns.py`.
