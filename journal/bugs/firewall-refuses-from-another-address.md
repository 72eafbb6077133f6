# A firewall's refusal from another address passed for the target's

## Who found it

A developer, a model, as a limit of the fix in `firewall-as-target.md`.

## How it showed

In the simulator, a last hop said Time Exceeded from its ingress and refused probes with Port
Unreachable from its loopback. All 10 targets behind it were `reached`, though none had answered. It
was not tried on a real firewall.

## Cause

A host may answer from any of its addresses. So a Port Unreachable was the host's unless the same
address had said Time Exceeded to that flow.

## Fix

It is also a router's if it arrives with the same hop limit as that router's Time Exceeded, comes
from as far away or one hop further, and is not from the target's subnet. A host's reply has crossed
one more router. A Port Unreachable for a probe other than UDP is never the host's, unless it comes
from the target's address.

## Test

`tests/planner/test_odd_ends.py`. The emulator has no such router, so the test rewrites the
refusal's source.

## Cost

No probes. A host that answers from outside its subnet, over a way back just as long as its
router's, ends `unreachable` at the right last hop.
