# One agent that was started twice stalled the whole round

## Who found it

An independent tester of the operator's tools, a model.

## How it showed

With a second `hopfleet agent` under one name, a round stood at 44% after 150 s, and nothing said why.

## Cause

The shard took each message from the other process for a restart, and dropped all of the vantage's leases. A
relay also sent a vantage's Grants only to whichever of the two had spoken last.

## Fix

The newest process holds the vantage for as long as it speaks. The other gets no leases, but its results are
saved and confirmed, and it takes over if the holder falls silent. Its messages count as `asks_from_twins`. A
relay delivers to every connection of a vantage that has spoken in the last 5 s; an agent ignores Grants for
sessions that are not its own.

## Test

`tests/shard/test_desk.py::test_an_agent_that_was_started_twice_has_one_holder_until_that_falls_silent`, and
`tests/agent/test_process.py::test_an_agent_that_was_started_twice_still_gets_its_leases`.

## Cost

None without a twin.
