# A host that answers from another address was listed as a router

## Who found it

An independent tester of the clients, a model.

## How it showed

In the simulator, the address from which a target sent its Port Unreachable had a row in `interfaces.parquet`.

## Cause

Every error from an address other than the probe's target made that address a router's.

## Fix

A Port Unreachable for a target no longer does, nor does such an address's answer to an alias probe.

## Test

`tests/maps/test_hosts.py`.

## Cost

An address from which a firewall sends nothing but Port Unreachable has no row either.
