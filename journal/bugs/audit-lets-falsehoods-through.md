# The audit let falsehoods through

## Who found it

A reader of the project's own records, a model.

## How it showed

A round passed with 1 false last hop in 1,000, with false aliases, or with a wrong `hop` or `ending`. Measured
silences were sought among 2 million probes and 100,000 pairs only. Nothing failed on the map's intervals.

## Cause

Those figures had no gate, or were not worked out.

## Fix

One false last hop, false alias, wrong distance or wrong ending fails a round. The true ending is what the
emulator answers past the path's end when nothing is lost. All unanswered probes are examined, an untrue
silence that is called `met` is false, and the others are listed with examples. A panel of ten or more rounds
fails if under 90% of either kind of interval hold; one round cannot fail a 95% interval.

The audit's perfect map called every ending `dark`. It now has the true ones.

## Test

`tests/audit/test_audit.py`: the tests of one wrong distance or ending, of one false last hop, of true
endings, and of false aliases.

## Cost

Not measured.
