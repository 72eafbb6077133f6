# `status` promised the end within seconds, for minutes on end

## Who found it

A reader of the project's own records, a model. So did an independent tester of the web page, a model.

## How it showed

A full-size round showed progress 0.9999 and an end within seconds for at least 7 minutes.

## Cause

The end was the time so far over the progress. A round's tail waits for a few routers' budgets, and its pace
says nothing of how long.

## Fix

No end is given past 90%, within a minute of it, or while the round is paused or publishing. Lateness is still
worked out from the pace. Progress is rounded down, and the count of targets says that it counts last hops.

## Test

`tests/coordinator/test_expected_end.py`.

## Cost

`expected_end` is null more often.
