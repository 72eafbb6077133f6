# A live trace between rounds sent alias probes

## Who found it

An independent tester of the clients' histories, a model.

## How it showed

After one trace on an idle fleet, an agent listed 12 results as saved that were on no disk.

## Cause

The shard that stands by for live traces ran an alias resolver, and has no log.

## Fix

A job without targets gets no resolver.

## Test

`tests/shard/test_between_rounds.py`: `test_a_live_trace_draws_no_alias_probes`.

## Cost

Not measured.
