# The fault checks skipped what their documents said they checked

## Who found it

A reader of the project's own records, a model.

## How it showed

CI's 300 stormy rounds ignored false silent hops, last hops and Echo Requests, and allowed any number of
targets without a reply. The checker of overload excused `no_reply`, `no_vantage` and `inconclusive`.

## Cause

An option that was meant to allow one kind of inferred silence dropped several checks, and the list of lasting
reasons was too long.

## Fix

The option is gone. Every stormy round is checked for all of these, for wrong endings and for false aliases,
on 2,000 pairs in place of 200. Only `blocked` and `hop_limit` are lasting reasons. The real-process fault
tests also check gaps and endings.

## Test

`tests/faults/test_promises.py::test_a_falsified_destination`, and `tests/simulator/test_promises.py`.

## Cost

Not measured.
