# A link that a better route had emptied was said to be down

The benchmark of monitoring found it.

## How it showed
A new link took all flows off `A X B`, and the event said that `X B` "is down". A failed link out of a diamond into a loopback was blamed on the link before it.

## Cause
No flow crosses an idle link or a failed one. The link out of the diamond was ruled out because its near address had gone too, even if the link to that address still answered.

## Fix
The far address is traced before a link is named. A router keeps its direct route to a working link, so a probe that it turns aside proves a failure, as does dropped traffic.
Without such proof the event has `may_be_idle`, and says so. A link that answers such a probe no longer rules out the next one.
That probe now counts only if it is answered right after the near router: a silent router on the way round had passed for the link itself.

Two cases stay undecided, and have `may_be_idle`:

- No route crosses the last link before the ways rejoin. Its far address answers by the new way whether the link works or not, in the emulator and on routers that keep the address of a link without carrier. Giving `rerouted` there would hide real failures.
- If no alias probe tells the routers of a diamond apart, they are one node, and a failed link of a bundle gives the same packets.

### Why no further probe settles them
- **The emptied link.** With `A B` up, the drawn network was probed twice: with `X B` working, and with it failed. Three vantages sent every method, four flows and hop limits 1 to 13 to every target and to every router address, both ends of `X B` among them.
  All 51,480 answers were the same in outcome, sender, code and hop limits. And the failed case is the network of `test_a_shorter_standby_is_no_good_news`, which must give `link_down`. So one of the two tests fails whatever the monitor sends.
- **The diamond.** Its twin is one router with two links from `A`, of which the first has failed. Both were drawn with routers that reply alike, and probed: three vantages, every method, four flows and hop limits 1 to 13, toward every target, every address that a trace had shown, and each one's neighbour in its /127.
  Of 9,945 sets of answers, 104 differed in outcome, sender, code or hop limits. All were toward two of those neighbours, which lie far from the diamond and are numbered at random. So naming the link out of the diamond would misname the bundle's failure.
  Over ten seeds, the right link was named in six, where the two routers' replies start with different hop limits. In three more, their Echo Replies arrived one hop apart, and in one they were equal. The twin was right in all ten.
  One hop is no evidence, since one router's replies can return by ways of two lengths. A rule on it would fit the emulator, which draws each router's way back at random, and not a real diamond, whose branches are equally far.

## Test
The tests of `may_be_idle`, and "out of a diamond of listed routers into a loopback", in `tests/monitor/test_changes.py`. The two undecided cases are expected failures there.

## Cost
Up to 12 probes before a `link_down`, four in a row. Events have one more field.

## Since then
Those proofs hold for the emulator's routing of addresses, by their routers. Real routers route a link's subnet to its nearer end, so a probe to one of its two addresses does cross an emptied link.
[Asking a link](../paths/asking-links.md) has the design that uses this. The emptied link is now `link_unused` wherever addresses are routed so, and the diamond's exit is in `alternatives`.
