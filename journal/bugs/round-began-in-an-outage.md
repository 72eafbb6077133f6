# A round that began while most agents were away replaced a good map

## Who found it

An independent tester of the fleet under stress, a model.

## How it showed

Five of six agents were cut off when a round started. It ended with the sixth, and its map, with 8 of 23 links, became the latest.

## Cause

A round waited only for agents that had already served it.

## Fix

Shards also expect the vantages that had a part in the last map, and wait while most of those are away. `status` says so, and how to go on.

Agents that stay in touch but hear nothing are not away, and gutted a map just as well: with five of six uplinks dead, 16% of paths were right.
So the builder compares each map with the last (`maps/succession.py`). One without most of its vantages or traced targets is `held_back`, and treated like an empty one.
Holding such a round open was the other way, but it would need the planner to take back every verdict about a deaf vantage.

`lost_paths` was at first not counted, since a short outage gives it to all. Uplinks that died 20 s into a round then passed, with 39% of paths right.
It now counts when the map's own estimate is under half of the last one's.

## Test

`test_a_round_waits_for_most_of_the_last_maps_agents` in `tests/shard/test_outages.py`, and `tests/maps/test_succession.py`.

## Cost

If most agents are gone for good, rounds wait until they are taken out of the inputs, or one is cancelled. A `partial` map's builder opens the last map.
A fleet that loses under half of its agents in each of several rounds is never held.
