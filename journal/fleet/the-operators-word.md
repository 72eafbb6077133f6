# The operator's word, in place of guessing

## The problem

Seven known issues had one cause. A new fleet and a lost disk, a restart and a snapshot, or a backup and the latest state can be the same in every byte that a replica can reach.
Earlier fixes gathered evidence from agents: signed revocations, budgets and blocklists, map numbers, and a wait of 7 s. Each worked only if an agent that remembered came in time, and failed open otherwise.

## The decision

Where the bytes cannot tell, the fleet waits, and a command says which it is.

| question | command | it counts |
|---|---|---|
| Is this a new fleet? | `init`, or new credentials | until the store first serves |
| Is that replica coming back? | `lost` | for 10 s, in memory. The command repeats it until the rest are up |
| Has the restore forgotten anything? | `confirm` | for one restore, by its time in the store |
| Can the old replicas run on? | `retire`, and `restore --retired` or `--lost` | for that restore |

None is a setting or an option of `coordinator`, since that would stay in a unit and answer the next outage too.

A held fleet has no duty, so no shard or keeper exists. Withholding only their authority was the other way, but then a round's timers run while the operator sleeps.

## Options that were weighed

| option | why not |
|---|---|
| Only `init` founds | Every script that starts a fleet from new credentials would break, and no fleet can have run on those. |
| Any copy of new credentials founds | The original keeps its right, so a lone replica that is provisioned again founds again. Hence a day's limit, and the directory's inode for a lone replica. |
| Hold after every restart of all replicas | It would cover all snapshots, but a power cut would need an operator, and numbers would not count 1, 2, … |
| Delete all that agents remember | Only they can show snapshots of all disks. They keep one edition, one event id and their blocklist, and none of it is signed: an edition can only hold the fleet. |
| Let `round reload` confirm | Scripts reload. |
| Number rounds by Unix time | Standby rounds begin at 2^30. Seconds since 2025 fit until 2059. |
| Renumber the backup's running round | Its saved results are filed under its number. |

A jump by the clock exposed a loop that looked for the last job under every lower number. It now asks the store which rounds have one.

The first test for lost disks counted a replica as one if any answer listed it as a voter, and its own answer said that its files were new. But answers are from different moments.
A fleet that was being founded was held once on real processes, and in 5 of 150 simulated ones with delays of 20 ms. Now the voters must be known before the question is asked.
Three sets of random delays had failed to show it: it needs quick disks and a simultaneous start.

## What is left

Snapshots of all disks, of which the operator says nothing, pass for a restart until an agent that knew better is in touch. A round that begins before then has a used number.
An agent that lies can hold the fleet. A `chown` of most replicas' files needs a confirmation. A replica that restarts while another is dead now waits for `lost`, where a clean stop let it vote after 10 s.
