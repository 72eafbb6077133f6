# A comparison read an emptied arc, and ended its shard

One shard of a `meridian` round (seed 600301, at ce3eb32d) ended with an `IndexError` after 49 minutes. Its successor finished the work from the saved results.

A site's comparison begins after a wait, and read its tree's first hop without following the graph's changes. That hop had moved to another router meanwhile, which leaves the old arc with no links.

To find others of its kind, we logged each reading of a tree that lags the graph, in one `small` round. Eleven other places do so. None of them reads an arc's links unchecked.
