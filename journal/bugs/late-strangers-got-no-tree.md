# Four prefixes got no tree, and made a full-size map partial

A `meridian` map (seed 600301, at ce3eb32d) named 598 of its 600 vantages as having lost paths, though none had been away. Four refusing or looping prefixes of one origin had no path from any vantage.

Such a prefix waits for a fitter one to lead its last hop's tail, while any is still on its way between classes. Its own move counts as one.
The block's loop seats those that wait once a second, but these four turned out to be strangers after that loop had ended. If they had already joined a tree, they would have kept that wrong one.

Now nothing waits once the loop has ended. Only a drawn network has shown the cure; no full-size round has run since.
