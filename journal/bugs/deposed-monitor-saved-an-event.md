# A deposed monitor saved a false `link_down`

An independent test of the distributed core found it.

## How it showed
A worker was paused with a confirmed failure in hand. Its successor reported the failure and the return. The worker woke, and its
`link_down` was saved for a link that was up. Nothing closed it, and it hid the next failure.

## Cause
The leader took a report from anyone, and asked only whether the state differed.

## Fix
A report names its shard's round and epoch, which the leader checks in the control store. The check and the save are one turn, and a
successor reads the history in another. The log also refuses an event that is older than its subject's last.

## Test
`tests/events/test_office.py`, `tests/events/test_log.py`.

## Cost
Two reads of the control store a second.
