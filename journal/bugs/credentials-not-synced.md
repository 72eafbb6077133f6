# Credentials were not synced

## Who found it

A model that read the code suspected it, and a developer of the coordinator, a model, reproduced it.

## How it showed

`hopfleet credentials` made no call to fsync. A power cut could leave an empty key, which a second run would keep.

## Cause

It had a way of its own to replace a file.

## Fix

The store's durable writes moved to `core/durable.py`, and both use them.

## Test

`test_every_file_and_its_name_are_synced_and_private` in `tests/net/test_credentials.py`.

## Cost

Two syncs for each file.
