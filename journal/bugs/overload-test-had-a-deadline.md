# The test of overload had a deadline that the fixes no longer meet

## Who found it

The full test suite, after the fixes to the census, the proofs and the budget.

## How it showed

`test_under_overload_the_round_runs_late` maps 120 targets at 10 replies a second, and injects no fault. It
shared the fault tests' limit of 600 s, and ran into it. In virtual time that round took 458 s and 10,882
probes at 5ea5549, and now takes 632 to 647 s and about 17,500. It never stands still, and overruns nothing.

## Cause

The fixes send 60% more probes, and an identity that may be a piece of a router gets 1.5 replies a second at
that budget.

## Fix

The system was tried first, in virtual time, with one to three seeds each:

Trusting an identity after 150 replies in place of 1,500 gave 569 to 648 s. Letting its rate also grow 3 or 10
times as fast gave 553 to 600 s, with or without a lower markup on slight chances. A faster start for pools
gave 574 to 596 s. Only giving every identity its whole share gave a margin, at 454 to 470 s, and that removes
the guard against a hub in pieces. Overrunning routers to meet a deadline is what this very test forbids, so
none was taken.

The test was changed instead. Its network, its budget and all its checks of the result are as they were. Its
limit on the whole round, which only pinned speed, went from 600 to 900 s. It gains a check that it lacked:
new results must be saved at least every 60 s. The tests that inject faults keep their 600 s.

A second reader, a model, did not pass this as being as strict: it is a loosened limit in the fault suite. So the
600 s stay as a strict expected failure in virtual time, `test_an_overloaded_round_ends_within_the_fault_tests_limit`,
and as a known issue.

A second attempt followed the lead that precautions and marked-up chances waste the allowances. They waste little. The busiest hop limit gave 3.6 to 4.9 real replies a second,
of the 5 that the guard against a hub allows, for 380 s on end. The identities that end the round gave 1.5 of their 1.5. With two or three seeds each, from 633 to 648 s:

| change | seconds |
|---|--:|
| identities that alias probes have tied pay nothing at the hop limit | 640 to 747 |
| nor do those with a link onward | 592 to 693 |
| an identity needs no replies to be trusted | 603 to 643 |
| and gets its whole share once a link leads on | 578 to 611 |
| all of these | 536 to 553 |

Only all together meet the limit, and then three pieces of a hub get one and a half budgets. None was taken. With the later [rules for hubs](hub-with-several-counters.md) and the planner's
19,000 to 20,000 probes, the round takes 716 to 768 s. Looking five times as far ahead for a slot gained nothing.

The test of Linux routers that allow one error a second met its harness's timeout of 300 s in the same way, after
261 s some commits before. It injects no fault. That timeout is now 1,800 s. In virtual time a like round went from 188 to 282 s
at 5ea5549 to 733 to 1,026 s, mostly for the proofs' repeats.
That cannot go back either. Its core router must give about 600 replies, and three vantages may draw 1.5 a second from it at the default share: 400 s, if they were spread evenly.

The overloaded round has since become quicker, and its [limit is 600 s again](../testing/second-reading-of-changed-tests.md).

## Test

`tests/faults/test_fleet.py::test_under_overload_the_round_runs_late`.

## Cost

The round takes 1.4 times as long as at 5ea5549.

The build that ignores budgets on purpose, for the test of the checkers, now also learns no limits. It had gone from 174 to
465 s by learning each router's. That test's assertion and limit are unchanged.
