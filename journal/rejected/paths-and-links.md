# Rejected ideas: paths and links

Each was judged on the code of its day.

| idea | why not | entry |
|---|---|---|
| All trees at once | no tree of `meridian` was finished after 360 s | [planner](../paths/planner.md) |
| Aiming at the junction with the tree | wrong guesses fall on the core: up to 80% of its replies | [planner](../paths/planner.md) |
| Probing only the listed address | 96 to 98% of the links | [planner](../paths/planner.md) |
| The MDA pooled by interface alone | 4.9% of the links unseen | [planner](../paths/planner.md) |
| The budget's identities as routers | they merge the routers before a loopback, which hides missing links | [links](../paths/links.md) |
| Flows through every known fork | 81,000 probes and no gain | [links](../paths/links.md) |
| A price by the fourth power of heat | the same links, for a hot load of 4,483 against 2,813 | [links](../paths/links.md) |
| Learning branches from walked spines too | no gain | [branches](../paths/branches.md) |
| Bisecting a mended flow to where it leaves the spine | 7,000 probes, and no fewer wrong spines | [membership](../paths/membership.md) |
| Prices alone to keep membership off the hubs | a hub lies on every block's trees | [membership](../paths/membership.md) |
| No flows round a loop at a hot router | 8 links of 1,340 lost, and the gate | [allowances](../paths/allowances.md) |
| Only placed silences stand | 3.9 to 6.6 points of paths became `unknown`, or 0.7 with more probes | [placing silences](../paths/placing-silences.md) |
| Two flows' replies in a row make a step | a small gain on small maps, and up to 1.4 points lost on larger ones | [placing silences](../paths/placing-silences.md) |
