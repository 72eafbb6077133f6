# An address named the router before a silence

The audit found a false silent hop on `small` seed 6 with 1,500 prefixes, in one of some 60 simulated rounds.

The builder takes a reply from an address with one known link for a step over that link. It did so across a silence too. But that address only names the silent
router's way out, and any router may lead to the silent one. The tree so got a step from a router that lies *after* it, and its paths went round once more, through a silence.

A step across a silence now needs the flow's reply from before it, as the planner always did. On four saved rounds, paths stayed as they were, and branches moved by -0.2 to +0.8 points.
The round that showed it was not built again. `test_an_address_after_a_silent_router_does_not_name_the_router_before_it` draws it.

A wrong guess came first: that a branch had borrowed another tree's way on. Forbidding such guesses across a silence left that path as it was, and cost up to 2.3 points of branches.
