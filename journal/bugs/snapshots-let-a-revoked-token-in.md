# After snapshots, a revoked token worked until the agents had been asked

**Found** by a model that read what a fleet does between its start and its first leader, and shown on real processes. All disks went back to before a revocation, while the agents ran on.
The API took the token as soon as the store answered. The fleet was held only some seconds later, once a leader had asked the agents. A reader needs no leader.

And that leader's first question could find nothing. An agent spoke only once it saw the fleet to be behind, which takes a record, and a restarted embedded control store has none that counts until a leader writes it.
So a round that was due could also begin under a used number. The first fix alone still failed its test for this reason.

**Fix.** An agent says what it remembers whenever it reaches a relay anew. An API accepts no named token until it has seen a record that a leader has renewed since most replicas last started. A leader asks the agents before it does that. Shards already waited for the same thing.
The API looks from its start and only until then, so a later loss of the control store shuts nobody out.

**Test.** `test_a_token_that_snapshots_bring_back_is_never_accepted_while_agents_know_better` in `tests/fleet/test_remembering_agents.py`.

**Cost.** After a restart of all replicas, named tokens get a 503 until there is a leader.

## What stays open, and why

Stop a fleet on Monday and start it on Friday. Or take snapshots at that stop, run on, and put them back on Friday. If no agent that knew the later fleet is in touch, every byte and every clock in reach is the same.
So whatever the second fleet must do, the first does too.

| to prevent | every restart of all replicas would have to | which breaks |
|---|---|---|
| a forgotten revocation, block or cut | wait for `hopfleet confirm` | recovery from a power cut without an operator |
| an event's id that recurs | jump by the clock | ids of 1, 2, … |
| a map's number that recurs | the same | nothing that is promised, but every `fetch 2` after a power cut. A round that is running in the snapshot would repeat its number all the same |

Waiting longer for agents was weighed too. It moves the edge and does not remove it, and it shuts tokens out in the very outage in which the agents are away.
