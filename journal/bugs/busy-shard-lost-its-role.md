# A busy shard lost its role

## Who found it

An independent run at full size, by a model.

## How it showed

Without any fault, a shard was replaced after 83 minutes, and its successor needed 26 s.

## Cause

That run's is not known. But a thread of the shard's own process renews its tenure, and needs the interpreter's lock and a core. Two seconds without either let a successor claim.
Both were reproduced: a call that holds the lock for 7 s, and a shard and keeper at idle priority beside six busy loops for 25 s.

## Fix

The replica or worker that started the process vouches for it while one of its threads is runnable and its renewal is overdue, for up to 30 s.
It rewrites the beat that successors watch. Authority still counts from the holder's own last renewal, so the budgets' proof is untouched.

Renewing from another process was rejected, as the authority would have to cross to the shard. A longer term would slow every real failover.

## Test

`test_a_busy_holder_keeps_its_role_but_not_its_authority` in `tests/control/test_tenure.py`, and
`test_a_long_step_costs_neither_a_shard_nor_the_keeper_its_role` in `tests/fleet/test_mishaps.py`. Without vouching that failed in two runs of three; why the third passed is not known.
The starved pair was run once each way: both were replaced before, and neither after. With the whole fleet on one core beside 30 busy loops, neither release lost a role.

## Cost

Up to three reads of the control store a second for each busy role. A loop that never lets go of the interpreter is replaced after 34 s, not 4.
A machine that stops as a whole still loses its roles, as it must.
