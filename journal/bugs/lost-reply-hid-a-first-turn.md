# A loop was published two hops too far

Where a router rewrites the flow label, the first turn crosses other links. The sign of that is in the hops before the loop, which were asked once. At 1% loss, 2 of 900 loops of one `field` network lacked it.
A silent hop there is now asked three times. Test: `test_nor_does_a_reply_that_is_lost_in_that_turn`.

Behind a per-packet bundle, one address once answered seven turns in a row, and the loop was put at hop 24 in place of 6. A reading now begins at the first hop whose address repeats.
