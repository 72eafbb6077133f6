# A served map that was replaced in mid-question answered under the old number

## Who found it

An independent tester of the fixes, a model. It was a regression from the fix for damaged maps.

## How it showed

`serve --map out` had questions under way when the next round was delivered. Some answers had `Map-Version: 1`
and a body from map 2.

## Cause

A map whose files had changed was opened again, and the directory was compared with the served manifest only
before the question.

## Fix

It is compared after the question too, and a difference is a 503.

## Test

`tests/api/test_one_map.py::test_a_question_that_the_next_round_overtakes_is_refused`.

## Cost

One more read of the manifest for each question.
