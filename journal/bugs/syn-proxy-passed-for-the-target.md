# A box that answers every SYN passed for a dark target

## How it showed
In a round of TCP, `path` said `reached` for a vantage behind such a box, toward targets that nobody else reached.

## Cause
Any answer from the target's address was the pair's own ending, however short its path.

## Fix
Unless the census reached the target too, the pair's path must come as far as the prefix's last hop. Otherwise the pair borrows the prefix's ending.

## Test
`tests/maps/test_bases.py`: `test_a_box_that_answers_every_syn_is_not_the_target`.
