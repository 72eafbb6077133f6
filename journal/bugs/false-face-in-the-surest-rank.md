# A false pair in the surest rank cost a router all its faces

## Who found it

A developer of the budget, a model, in a simulated round.

## How it showed

`small` `narrow` 44 had 90.9% of its paths right. A core router answers each vantage from another address, and paths listed two of those as branches.

## Cause

Pairs of faces are joined [rank by rank](one-false-face-spoils-two-routers.md), and a group is dropped if one vantage has seen two of it.
Another address passed for a face in the very first rank, so no rank ever gave a sound group.

## Fix

That rank is divided by the number of ways out in common, the most first.

## Test

`tests/maps/test_faces_of_joined_routers.py::test_a_neighbour_with_two_of_its_ways_out_costs_a_router_no_faces`.

## Cost

None seen. Built again from the same results, that map went from 90.7 to 98.5%, and two others did not change.

## Two such routers in a row

`small` 45 had 93.3%. One vantage alone saw its own face of both, so those shared no way out with the other faces. Two addresses that answered for one tree behind one router
are now faces too if each has given all its vantages many replies, and no vantage has seen both. That map went to 97.4%, and nine others changed by under 0.2.

The first version of that rule also took a per-packet balancer's doubted link for the shared way in, which left `small` 723 with 66.8%. Such a link now counts only where no proven one leads.
