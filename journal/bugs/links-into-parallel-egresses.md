# Links into a hub's parallel egresses were missed

## Who found it
The panel: `narrow` 77108 had 97 to 98% of links.

## How it showed
Nearly all missed links ended at one hub, which answers from its egress and has 16 parallel links to a router that answers from its loopback. Each way into the hub has a link to each of the 16.
A drawn network of that shape had 68 to 77% of its links.

## Cause
The 16 addresses all lead to one, so the planner took them for the ingresses of parallel links. An ingress has one router before it. So a known address, met behind a dear router,
was not followed back, and no search looked for the pairs that were lacking.

## Fix
Once several routers lead to an address of a bundle, its other addresses are followed back too. A router that shares two of a node's addresses with another is searched for the rest. The drawn network now has 87 to 90%.
`narrow` 77108 went from 97.28% of links to 99.86%, in one run each.

That left a second cause. While the egresses are new and have identities of their own, two ways in seem to have two successors in common, and become one node. Each pair was then found for only one of them.
Now such a node is parted by the routers before it, if it leads nowhere else (`Graph.part_before`). That is done where two ways in share addresses, or where over three addresses all lead to one.
Parting before every wide bundle was not tried: early in a round it would take hubs apart. The drawn network then had all its links on 12 seeds, for 6,000 to 6,500 probes.

## Test
`tests/planner/test_turns.py`.

## Cost
On the drawn network, 4,200-4,900 probes became 4,800-4,900. On `narrow` 77108, 266,000 became 317,000, and 230 s became 315, with the flows for turn-offs included.
