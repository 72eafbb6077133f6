# An emulated link stayed down after its return

A developer found it while writing a test of the monitor.

## How it showed
A link failed with a lasting black hole. After `link_up`, probes were still dropped there.

## Cause
A failure's transient stayed pending, whatever came after it. When it ran out, the link was even taken out of the routes, though the log had it up.

## Fix
A change ends any transient of its own link or class. Churn never changes an unsettled subject, so no generated network behaves otherwise.

## Test
`test_a_link_that_returns_before_routing_has_converged_works_from_then_on` in `tests/emulator/test_changes.py`.

## Cost
None.
