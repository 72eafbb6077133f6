# A watched prefix that left the routing table stopped every round

The watch list's reader took a prefix that no target covers for a typing mistake. But the targets may be a fresh BGP dump, which nobody typed.
Such pairs now go into the job and the map apart from the others, and `watched` lists them first, as `withdrawn`. A true mistake shows there too.
An unknown vantage is still an error, since only the operator changes those.

Test: `tests/inputs/test_watch.py`.
