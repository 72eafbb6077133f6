# Where `::1` was a router's own address, that router had no link

## How it showed
On Linux routers, no link led to the edge router, and the map estimated its path accuracy at 0.

## Cause
The census and the trees go to the target's own address, which the router answers as a host. The sample's flows go to other addresses, met the router, and so refuted every path.

## Fix
Paths still end before the target. The sample also asks the target's own address at its last hop. `planner/past_targets.py` sends one probe to another address of each reached prefix, and proves the links of any new router.

Other steps' flows roam too, and their replies from past the end made paths `unknown`. The builder sets those aside. Three attempts failed first:

- Leaving the links to the usual leads filled the pairs with such replies: 45% of paths were whole. The probes now have a purpose of their own.
- Setting aside whatever a link leads to from a tree's end took loops' ways back too, and cost 0.2 points of branch recall on `plain`.
- Sparing routers that lead back into the tree still cost 0.2 points of paths on `rough`. Now the look past the target must have met the router. On three networks without such targets, no reply is set aside.

Moving such a prefix to another address would list the router in its paths. It was not built: successors, watched pairs and `diff` all rely on one steady address.

Behind branches of unequal length, half of the drawn rounds still had paths that end in `unknown`. The look past the target took the longer branch and met a known router, so now it goes on. And a walk by the shorter branch made the router an end of its tree, which the builder no longer trusts. None of 12 rounds has an `unknown` now, but 2 list the router as a branch of the last hop.

Where two last hops lead to such a router, a walk by the one that its tree does not aim at went on into it, and 4 of 8 drawn rounds listed it. The test had passed by luck until the flows were redrawn. The builder now ends such a step at the last hop.

That still left the router on some paths, and sometimes a link into it unfound. Four causes showed, on 12 seeds and with one target a site:

- A look by a shorter branch than the census's overshot, and met nothing. One prefix of each tree now asks whether its flow came by the last hop, and draws another if not.
- The look took a router that a lead or a walk had linked for one that paths have. Only those that a tree leads on from are.
- Further ways in got one flow from each other vantage, so two in a fleet of three. They now get 12 or more, by the stopping rule, once for each tree.
- The builder cut steps by a rule of their own, and not where a vantage had joined its tree only at the target's router. Replies, steps and joins now go by one set of addresses. It needs a flow that went on from the tree's end, where any reply to a look used to do.

Sharing what a look met among a class's trees did not help: two last hops of one site are often in different classes.

## Test
`tests/planner/test_past_targets.py`.

## Cost
About 300 probes in a round of 3,000 prefixes, or 0.1%, and one for each pair of the sample. Each tree with a target that answers draws one or two more replies from its last hop.
