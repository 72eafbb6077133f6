# The keeper took a restarted shard for finished

## Who found it

A model that read the code.

## How it showed

Only in a test of the keeper. Once the other shards had traced their targets, it told them that all had, though one was tracing again.
They then stop resolving aliases and waiting for late agents.

## Cause

It never forgot a shard's word that it had traced all. A reload that unblocks targets restarts the shards, and not the keeper.

## Fix

It forgets that when a new owner introduces itself. Going by each report would not do, since a shard with unsaved alias results takes its word back all the time.

## Test

`tests/shard/test_restarted_shards.py`.

## Cost

None.
