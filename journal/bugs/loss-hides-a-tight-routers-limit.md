# Loss hides a tight router's limit

Open. On the seeds 13, 14 and 17, the first round learned no limit, and the second lost 9, 11 and 15% of the router's replies. Without loss, one third round lost 6%. Listed, it lost none.
9281f22b does much the same. The cause is unknown.

## To repeat it
Simulate three rounds, each with the last one's map.

```python
drawing = Drawing(vantages=3, seed=13, loss=0.04)
drawing.sites("core hub a#|b# edge#", targets=40, fates=[Fate.LOOP])
drawing.set("a# b# core edge# hub", echoes=True).set("a#", source=Source.LOOPBACK)
drawing.set("core", rate=30, burst=5, inventory=False)
```
