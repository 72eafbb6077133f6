# Paths into a loop are a hop too long

Open. On a calm network, they end in `unknown` and then a seventh hop, where no flow has over six. On 5 of the seeds 7 to 12, at most two thirds of the paths were right. With a last hop that answers, all were.
9281f22b does the same. The cause is unknown.

## To repeat it
```python
drawing = Drawing(vantages=3, seed=7)
drawing.sites("core hub a#|b# edge#", count=2, targets=3, fates=[Fate.LOOP])
drawing.set("a# b# core edge# hub", echoes=True).set("edge#", silent=True)
```
