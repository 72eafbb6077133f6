# Restored disks forgot a block and map numbers that agents could have known

## Who found it

An independent tester of the fixes, a model, found [the block](restore-with-its-control-store.md). The project's own records had [the numbers](backup-as-a-clean-stop.md).

## How it showed

All disks went back to a snapshot, and the replica whose files had a later block started late. The other two probed the blocked space. After
a restore from a backup, map 2 was published a second time with other contents.

## Cause

Nothing on a disk knows what came after it.

## Fix

Agents are on other machines, and no restore restarts them. Each saving of the inputs now makes an *edition*, a rising number with a
random part. The result store keeps the last 32. Relays announce them, with the latest map's number, and each agent remembers the highest.

- An agent uses no lease from a relay that lacks its edition, and tells that relay. If some replica's files have not been read
  since the restart, the leader stops all probing until they are, or until a `reload --from`.
- The next round takes a number above any that an agent knows.

A round that is unfinished in the backup keeps its number, even if it had a map since. Setting it aside and beginning again was built (d6b49aa) and taken out:
its saved results then reach no map that still exists, which is worse. Publishing them under a new number was not tried. Jobs and batches are stored by round, so they would have to be moved in one step.

At first such an agent did not speak to the shards at all. `status` then showed it as down, which an existing test caught.

Epochs would not do: a reload need not change any, and a restarted fleet skips far ahead of them. A plain count would not either, since a
fleet that has gone back reaches the same count with other inputs.

A round that starts while all agents are cut off can take a used number too, and keeps it for the same reason. Waiting for an agent would keep a fleet without any from starting a round.

### What is left has no cure

Take two histories. In the first, all processes stop, replica c is dead for good, and a, b and the agents start again. In the second,
a snapshot is taken at that same stop, the fleet runs on and confirms a block from c's files, and then all processes stop, the snapshot is put back,
and a, b and the agents start. Every byte that those can read is the same in both. The first must probe, or one dead machine would stop a
restarted fleet for good. So the second probes too. Only a disk outside the snapshot could differ, and agents have none.

The same two histories, with a map in place of the block, show that the next number must be the same in both. It is new in the second only if
*every* restart skips as many numbers as could have been used, which takes a trusted clock and a least length for a round. Numbers would no
longer run 1, 2, 3, and every restart would cost the running round. Skipping only after a restore from a backup, which can be seen,
would still cost that round on each move of the disks. So agents [were given disks](../fleet/agents-keep-the-blocklist.md).

## Test

`tests/fleet/test_remembering_agents.py`, on real processes. Without the fix, blocked space got a probe, and the maps were 1 and 2 in place of 1 and 4.

## Cost

A reload takes 0.3 s longer, for the agents to hear of it, and a restart of most replicas 1 s.
A fleet that starts on empty disks under running agents numbers on from their last map. An agent that is taken over can
[do more harm](../../docs/tasks/access.md).
