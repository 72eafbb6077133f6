# One dead uplink was watched as a change of route, tree after tree

## Who found it

A developer, a model, while trying what one vantage can cost a round.

## How it showed

One of six vantages stopped hearing replies in a warm round. The round took 739 s if that began 10 s in, and 563 s if 40 s in. A calm cold one takes 160 s. All in virtual time, one run each.

## Cause

Its silences counted as other answers than before. Each was watched for the length of an outage, one after another, before its hearing was asked about.

## Fix

A silence counts only if its vantage was hearing. The two rounds take 445 and 291 s.

Open: 66c9476b took 286 s for the first. What is left goes into spanning, which waits for the deaf vantage's hearing checks tree by tree.

## Test

`test_the_silence_of_a_dead_uplink_is_not_watched_as_a_change_of_route` in `tests/shard/test_late_agents.py`.

## Cost

A hearing check for such a silence, if its vantage has heard nothing lately.
