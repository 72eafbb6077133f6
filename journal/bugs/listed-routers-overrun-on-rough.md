# Listed routers were overrun on `rough`

Earlier rounds with the lab's `rough` troubles had overrun a listed router, and were never run again to their ends.

They were now, at `small` in virtual time: 12 new seeds at 66c9476b, and 19 others with the changes to the learning of limits, 4 of those with the last of them. None overran a listed router.
So the cause was not found, and nothing was changed for it.

In one of the 19, an unlisted router with the default budget dropped 1 of 3,014 replies. Four failed other gates: link recall twice, one of those with mixed paths too, path accuracy, and last hops.
Three of the 12 had failed such gates. The rounds took 667 to 6,376 s, against 418 to 2,866, with other changes to the planner in between. Why two took over 5,000 s was not looked into.
