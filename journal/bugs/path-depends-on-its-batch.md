# One map gave a pair different flows, depending on what else was asked

## Who found it

An independent tester of the clients, a model.

## How it showed

The first addresses of 81 of 1,600 paths changed when the lines of the pairs file were reversed. The sets of addresses were the same.

## Cause

Ties between equally cheap flows were broken by unstable sorts over the whole batch.

## Fix

Both sorts are stable. No pair of two real maps differs now.

## Test

`tests/maps/test_batches.py`.

## Cost

Not measured. A stored map may now give another of a pair's flows first.
