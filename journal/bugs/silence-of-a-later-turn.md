# A loop's later turn passed for a silence on the way

A vantage's path to a looping prefix had a false branch, four hops too long, and the list followed it. The loop had two routers, one of them silent.
So the pair's own probes went unanswered at just the hops where the list had its silences, and those were published as met. They were from the loop's later turns.

Replies toward a loop were already kept out of a path, since they may be from any turn. Unanswered probes were not. Now results toward a loop neither place nor meet a silence
after the vantage's first reply from the last router, or after a reply from a router that is nearer than the path has it. That holds for a tree's and a base's loops too.
It costs no probes. The false branch itself is the planner's, and stays.

That rule judged a silence only after the list had chosen its flow, and the choice still counted later turns. In a full-size `meridian` round, seed 600301, they made it follow a false detour of two hops, whose silence a tree's results then seemed to place.
Later turns are now dropped before the choice. Read again, that map has the silence at hop 15, where the pair met it. Test: `test_a_loops_later_turn_does_not_make_the_list_follow_a_detour`.
