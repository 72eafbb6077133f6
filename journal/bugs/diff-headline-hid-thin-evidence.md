# The first line of `diff` hid thin evidence

**Found** by a tester, a model. Against a side map, `diff` began with "0 of 4 paths changed", though all four were `unconfirmed`.

**Cause.** The line counted only confirmed changes, so the rest read as the same. The table further down had the truth.

**Fix.** It now says "0 of 4 paths changed for certain; 4 unconfirmed". A pair can be in both counts, as in the table. The page's note gives that count too.

**Test.** `test_the_headline_does_not_pass_thin_evidence_off_as_no_change`, in `tests/maps/test_side_diffs.py`, failed before.
