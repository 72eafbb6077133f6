# A firewall's Port Unreachable passed for the target

## Who found it

An independent tester of the clients, a model.

## How it showed

Behind a Linux gateway that rejected one vantage's probes, 15 of 72 dark targets were `traced` and
`reached` at hop 1. With the firewall at an origin's border, all its dark targets were `reached`.

## Cause

Any Port Unreachable counted as the host's, and a host right behind a router spared the second
opinion.

## Fix

One from an address that has said Time Exceeded to the same flow is a refusal. The census asks that
hop if it has not yet. Only a reply from the target's own address spares the second opinion.

## Test

`tests/planner/test_ends.py`: `test_a_firewalls_port_unreachable_is_not_the_targets`.

## Cost

A probe and a second opinion for each host that answers from another address.
