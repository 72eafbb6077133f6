# Rejected ideas: last hops

Each was judged on the code of its day.

| idea | why not | entry |
|---|---|---|
| Footprints by address | a router with many addresses got 154 requests in a second | [census](../last-hops/census.md) |
| Sweeps in the order of completion | late Unreachables came as one burst, and overran 12 routers | [census](../last-hops/census.md) |
| One trace at a time at a router without ends | held 1,000 prefixes for 350 s | [census](../last-hops/census.md) |
| Dealing a block to four vantages | 961 s against 776 | [census without a chain](../last-hops/census-without-a-chain.md) |
| Fewer prefixes under way | 821 to 919 s against 776 | [census without a chain](../last-hops/census-without-a-chain.md) |
| Reviewing each end only as it is found | 3 false last hops of 240, behind a limit on Unreachables | [census without a chain](../last-hops/census-without-a-chain.md) |
| Sparing a router second opinions because it has hosts | left 60 dark prefixes at a router that stopped one vantage | [census as arrays](../last-hops/census-as-arrays.md) |
| A window that grows by quick ends | most prefixes had begun before a limit was learned | [census as arrays](../last-hops/census-as-arrays.md) |
| A short wait in the last sweep | saved 3.6 s, and missed a late refusal | [census as arrays](../last-hops/census-as-arrays.md) |
| A long look for a sample, or a shorter one at large last hops | a router behind silent ones answers at one hop limit only, and may have one prefix | [pooling](../last-hops/pooling-by-router.md) |
| Walking a loop back before its silences are retried | 6 false last hops among 900 looping prefixes, under 1% loss | [waits](../last-hops/waits-in-a-small-round.md) |
