# A BGP dump with a fifth of the prefixes was taken without a word

## Who found it

A model that ran the fleet against Linux routers, as an engineer would.

## How it showed

After a restart of BGP, the dump had 41 of 210 prefixes. The next round took it, and `path` failed for the rest.

## Cause

A round's start took every edit that lifted no restriction.

## Fix

Inputs that have shrunk by a tenth, or lost most of their targets or working vantages, wait for a reload (`coordinator/shrinkage.py`).
The files are read again every minute, so a dump that recovers needs none. Going on with the old list was the other way, but a round would then mix two editions of the files.

The first form counted all vantages, and refused to drop 400 that had never sent a probe. It also refused to replace the only target of a list.

## Test

`tests/coordinator/test_shrunk_inputs.py`.

## Cost

No round starts meanwhile. A list that loses under a tenth in each round is never held, and a script that always reloads vouches for every dump.
