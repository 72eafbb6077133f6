# A restart of all replicas waited for a broken link

## Who found it

A developer, a model, while fixing [the restart of one](restart-between-a-broken-link.md).

## How it showed

a and b could not reach each other, and all three were restarted. If the plan named a and b, etcd never started.

## Cause

Only c heard all members and could work out the plan, but only a member that a plan starts passes it on. Nobody had a note of the link.

## Fix

A member that has had a plan for 10 s, with nothing moving, begins a new *attempt*. Each member that hears of it follows, under a new
visit, and notes whom it cannot hear. A plan needs all members in one attempt, so each has given up the earlier plan, and two plans
cannot together start more than a bare majority. Letting only the link's ends renew their notes would not have ensured that.

Beside an earlier release there is only one attempt.

## Test

`test_all_restart_while_a_link_is_broken`, which was expected to fail, in `tests/control/test_hindered_restarts.py`.
With packets dropped between two namespaces, a real fleet probed again 19 to 36 s after each of three restarts.

## Cost

Such a restart takes about 15 s longer than one without a broken link.
