# A link stayed unconfirmed after a takeover

A shard died between a flow's replies from the two ends of a link. Its successor saved the second one, which then names no prefix and no step.
The builder saw the pair, but the look for lacking proofs reads only results toward a prefix, so nobody proved it.

Such a reply now takes its prefix from a recent one toward the same address. `planner/test_links` shows it, with a crash at 30 s.
