# The audit passed a map with planted lies

**Found by** a review of the causes of false claims. It added 5,029 false links to a map of 3,120 and called every inferred hop `measured`. All gates passed.

**Cause.** A link was real if any wire had ever joined its two routers. Nothing read `measured`. Mixed paths failed a round only under `churn`, not after a plain link failure. The 10,000 sampled pairs were a quarter of a small map.

**Fix.** A link must now pass three questions.

1. Can a packet from the near router draw an answer from that very address? This catches a wrong interface, and most reversed links.
2. Did both ends answer one after the other on some flow? If not, it is *unseen*, which has its own gate.
3. Did one of the pairs that saw it have such a way, in a state of the network at that time? This catches a reversed link between loopbacks, a wrong near interface and a link of another moment.

A `measured` address needs the pair's own reply at that hop, and a flow that meets it there. Loops are followed round for this, so a true later turn is not called false. A `placed` silence counts as a statement of fact, and has a gate. A map of up to 40,000 pairs is judged whole. In a larger one, few random pairs have a measured hop, so probed pairs are examined too.

**What it showed** in ten `small` maps of 478ac3b1, in virtual time: no false or unseen link; 1 or 2 false measured hops in three maps; 5 untrue silences in `plain` 600405, warm, which had passed; 35 mixed paths in `rough` 600406.

**Not covered.** No gate counts a link's repeats. A link that was seen only toward a router's own address passes on the first two questions. An untrue silence that is neither `met`, `placed` nor between right hops still only makes its path wrong. Silent routers are not metered, since they send no errors.

**Test.** `tests/audit/test_planted_lies.py`.

**Cost.** None to a round. A `small` map's audit takes 11 to 16 s of CPU on a busy machine, and up to 30 s after route changes.
