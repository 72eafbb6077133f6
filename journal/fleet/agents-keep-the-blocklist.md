# Agents keep the blocklist, and maps have ids

## Problem
[Agents remembered](../bugs/agents-remember.md) a reload only while they ran. If all disks went back and all agents restarted, blocked space was probed,
and map numbers were used again. That note shows that only a disk outside the snapshot can tell.

## When may an agent drop a block?
| option | verdict |
|---|---|
| for any later edition of the inputs | a fleet that has gone back makes later editions too |
| each lift lists its prefixes and its time | needs an order between editions from both sides of a rollback, and there is none. The lists also grow without end |
| **each blocklist has a random id, and names the ids that it replaces** | built. Within one line of descent only a `reload` lifts anything, so descent is proof enough. It costs 9 bytes an edit |
| the fleet adopts what any agent keeps | would also cover agents that never heard the block, but lets one agent that is taken over block `::/0` for all |

An agent keeps what the fleet's list does not cover, under its old id, and reports it. Only `reload --from` adds such ids to those replaced: a plain
reload is what a nightly job runs.

A refused probe is `UNSENDABLE`, so the round ends, and no silence is made up. Just after a lift, a lease can arrive before the new list. Refusing it would
leave a target unfinished, so an agent that has not checked the present inputs lets it lapse.

## The guesses that stay
The hope was to delete most of `coordinator/copies.py`. Read against the agents' list, none of it is needless:

- Telling an old copy from an edit guards a plain `reload`, which is a true descendant, and which agents would obey.
- The rule for a forgotten `reload --from` also covers `share` and the inventory, which no agent can enforce, and agents that were away at the time.

One explicit way in for inputs would remove them, but a round's start is documented to take edited files, and a nightly routing table relies on it.

## Ids
A number can still come twice: a round that is unfinished in the backup keeps its own, and no agent may be in touch. So each map has a random id, in its
manifest, a header and its URL. A digest of the contents would name two empty maps alike. Older maps get a digest of their manifest's times and checksum.

## Tests and cost
`tests/agent/test_guard.py`, and `tests/fleet/test_remembering_agents.py` on real processes. No probes. Each replica reads the job once more for each change of the inputs.
