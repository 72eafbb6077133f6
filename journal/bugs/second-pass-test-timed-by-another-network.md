# A test of route changes drew its change after the round had ended

## Who found it

The full test suite.

## How it showed

`test_a_change_in_the_second_pass_is_noticed_too[0.8]` failed after the flows were drawn anew.

## Cause

It timed the change by a round on a network with one router less, which took 258 s. Its own round ended after 200 s, before the change at 206 s.

## Fix

The test was wrong. It now times the change by the same network, with the second change put off. Its shares and assertion are kept.
A second reader, a model, found that none of those shares needed a third pass. Two later ones are added, and the last must begin again twice. The test of a long round's single restart now has that timing too.

## Test

That test.

## Cost

None.
