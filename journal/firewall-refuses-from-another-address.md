# A firewall's refusal from another address

Open.

## Who found it

A developer, a model, as a limit of the fix in `firewall-as-target.md`.

## How it showed

In the simulator, a last hop said Time Exceeded from its ingress and refused probes with Port
Unreachable from its loopback. All 10 targets behind it were `reached`, though none had answered.
The last hop and the path were right. With one address for both replies, all were `unreachable`.
It was not tried on a real firewall.

## Cause

A host may answer from any of its addresses. So `is_from_host` (`planner/census/trace.py`) takes a
Port Unreachable for the host's unless the same address has said Time Exceeded to that flow.

## Fix

None was tried. The quoted hop limit is a sign: a refusal from no further than the last router is
that router's. But branches of unequal length put a true host there too, and a firewall that lowers
the hop limit first, as Linux does, seems as far away as a host. One address that answers for many
prefixes would be another sign.

## Test

`tests/planner/test_open_gaps.py`, an expected failure. The emulator has no such router, so the test
rewrites the refusal's source.

## Cost

None: nothing was changed.
