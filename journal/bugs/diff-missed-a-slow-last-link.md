# `diff` called a pair the same that was 100 ms slower

## Who found it
An independent test against reports from the field.

## How it showed
Of 18 watched pairs whose last link had become slow, 12 had no `latency`.

## Cause
Three slow replies were needed, and a full trace gets two from its last router. Fewer counted as no change.

## Fix
Two are enough if no time of the pair scatters by 10 ms, and a watched target's own answer is one. A difference with less behind it is `unconfirmed`.

## Test
`test_a_slower_last_link_is_never_the_same` in `tests/maps/test_changed_pairs.py`.

## Cost
None.
