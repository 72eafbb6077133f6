# A new fleet took its own replica for a stranger

In its first second, a fresh `hopfleet map` logged that a replica had another fleet's data. The replica tried again, and nothing was lost.

## Cause
A replica that has yet to join a generation hides its names from callers that have one. If it joined while such a call waited for its disk, the answer said that it was named, and gave no name.
That contradicts every generation. This was found by reading, and the one sighting was not reproduced.

## Fix
An answer that hides the names also says that there are none.

## Test
`tests/store/test_founding.py`.
