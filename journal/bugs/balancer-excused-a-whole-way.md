# One per-packet balancer excused every tight router on its way

## Who found it

A developer of the budget, a model, by listing each router's drops on `rough` and `field`.

## How it showed

On `small` `rough` 77101, unlisted tight routers dropped 48% of their requests in a first round. A hub of 10 a second dropped 25,840 of 36,300,
and had no limit until the round's last seconds.

## Cause

Once any flow from a vantage to an allocation had wavered, every miss on that way excused its router. The excuse ended only at two
misses for each reply. But only a drop whose probe was repeated shows as a miss: that hub had 0.4 for each reply.
And an excuse that did end led no further than the first rung, since the next miss renewed it.

## Fix

That high bar now holds only for a router that has outrun 10 a second. One that is [shown to be lossy](loss-taken-for-limits.md), as one behind such a
balancer soon is, has three misses for four replies. Any other has one for ten. Each ended excuse leads one rung down.

## Test

`tests/budget/test_losses.py::test_a_tight_router_on_the_way_to_a_per_packet_balancer_gets_its_limit`.

## Cost

That round dropped 5.2%, and took 1,407 s of virtual time in place of 1,540.
