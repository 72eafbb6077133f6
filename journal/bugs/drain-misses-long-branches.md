# A drain left out most paths on a long branch

## Who found it

An independent tester of the clients, a model. The sampled answer's missing vantages were in the project's own
records.

## How it showed

With two ways of 8 routers between `core` and `join`, `path` listed a router for 28 of 30 pairs and `crossing
--exact` counted 5.

## Cause

The count chose its candidate pairs by looking for a fork at most 6 nodes before the subject. It then
subtracted what a tree's deputy would have counted, which cancelled even pairs whose own replies showed the
router. Replies that a tree's own prefix lends to its members were missed in the same way.

## Fix

An exact count no longer chooses candidates. It works out every distinct path with the code behind `path`
(`maps/deputies.py`), and adds the pairs whose own replies show the subject. The old method is kept as an
estimate for maps with over 50,000 distinct paths, and always says that it is one. It now follows a branch of
any length and lent replies, and lists every vantage and prefix that saw the subject.

Tried for the estimate: walking back only through routers with one way in, which stopped at nested diamonds
(50 of 72 pairs). Not built: a filter that provably misses no pair. It would have to know every source of a
path's addresses, which is the mistake again.

The sampling test now also lowers the new threshold, so that it still samples; its assertions are unchanged.

One test was wrong by the new rule. It wanted a pair left out whose path lists both ends of the link, one after
the other, because no one flow of its own had shown them. It now wants that pair counted, and gains a pair that met
the far end by another link, which must still be left out.

## Test

`tests/maps/test_one_answer.py::test_crossing_equals_a_count_over_all_paths`, on six seeded networks with
long, nested and uneven branches.

## Cost

About 1.8 s for each count on a `small` map (15,766 distinct paths, a busy machine). `--exact` at the largest
size was not measured; at that rate it is about an hour. The default answer on a large map is now always
called an estimate.
