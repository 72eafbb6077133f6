# A silence was `met` although all its probes were answered

## Who found it

An independent tester of the clients, a model.

## How it showed

Behind a router that forwards expired packets, `path` gave `silent` with `"met": true` at a hop where `hops.parquet` has a reply to each of the pair's probes.

## Cause

The next router answers those probes. The builder turns such replies into misses, so that the hop is known to be silent, and `met` read them like any other.

## Fix

The index marks these misses with a second key. They still bear out the silence, but give no `met` and no unanswered probe in `--explain`.

## Test

`tests/maps/test_met_silences.py`.

## Cost

Maps that were written earlier lack the mark, and still say `met` there.
