# Loss hides a tight router's limit

On the seeds 13, 14 and 17, the first round learned no limit, and the second lost 9, 11 and 15% of the router's replies. Without loss, one third round lost 6%. Listed, it lost none.
9281f22b does much the same.

## To repeat it
Simulate three rounds, each with the last one's map.

```python
drawing = Drawing(vantages=3, seed=13, loss=0.04)
drawing.sites("core hub a#|b# edge#", targets=40, fates=[Fate.LOOP])
drawing.set("a# b# core edge# hub", echoes=True).set("a#", source=Source.LOOPBACK)
drawing.set("core", rate=30, burst=5, inventory=False)
```

## Cause
The replay of a bucket counted only the replies that arrived. One that is lost on its way back has taken a token too, so while the bucket stayed dry, the replay fell a token behind with each.
It then foresaw under half of the misses. A router of 10 a second is overrun so far that this does not matter. At 30 the misses were also too few for a test by asking less.

## Fix
If no other replay fits, rates from 15 up get one in which a lone miss takes a token. It gives the token back when a reply shows that it had none. Only the first miss of a run counts, so a stall is no evidence.

That drawing on 36 new seeds, in virtual time:

| | before | after |
|---|--:|--:|
| first rounds that learned a limit | 8 | 30 |
| the worst first round's drops | 14.6% | 6.0% |
| second and third rounds that lost 2% or more, of 72 | 45 | 4 |
| the worst of those | 12.6% | 6.9% |

In 5 of the 30, the router's three addresses seem to have got the limit as one shared account too, as the one that was examined had.
Those four later rounds followed rounds with under 3% of drops, which had shown no limit. No round that began with a limit dropped a twentieth of a percent.
The first 200 s of nine rounds on `field`, three on `rough` and four on `plain` with 4% loss kept their drops and their numbers of limits. On the recorded misses of such rounds, fitting takes a third more CPU.

## What failed
- Counting every probe that found the bucket nearly dry. It needed about half as many misses again, and named a wrong rate in 1 or 2 of 8 recorded rounds.
- The old replay with laxer conditions. It was not built: on most recorded rounds its evidence came later.

## Left
A few drops among as many losses show no limit, and the next round starts without them. At 40 a second, with arrivals 20 ms out of step, 7 of 12 seeds learned none in 20 s, against 11 before.

## Tests
`test_lost_replies_do_not_hide_a_bucket` and the next, in `tests/budget/test_learned_limits.py`.
