# A counter test that had to wait lost its alias

## Who found it
CI's hub of forty interfaces, once other fixes had redrawn its flows. Before them, it showed on one of four seeds too.

## How it showed
One or two of the hub's addresses were not confirmed as its aliases.

## Cause
A cool address's Echoes waited 31 s behind hotter ones. Those moved the router's counter by 832, where our own probes were allowed 512 however long the pause. The test failed, and nothing began it again.

## Fix
The allowance is 50 ids a second, if that is more. Ids must still interleave in every turn. All forty were confirmed on six seeds.

## Test
`tests/aliases/test_delayed_tests.py`, and the hub in `tests/shard/test_rounds.py`.

## Cost
A few more hinted pairs are tested.
