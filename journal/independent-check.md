# An independent check of the promises

The checkers in `lab/faults` were written with the system, and may share its blind spots. So a second
recorder and checker was written apart from it, as a black box around `hopfleet map`. It uses only
the emulator, its counters and its truth. It is not in the repository.

## What was checked

Real processes on loopback and `small` networks (seeds from 9101), cold and then warm on an evolved
network. Both control stores, 1 and 2 shards, 3 and 5 replicas.

- **Faults:** SIGKILL, SIGSTOP (0.3 to 12 s, or for good) and removal of `data_dir`, on the pids in
  `processes.json`, a minority at a time; SIGKILL of the whole command and a rerun on its state; and
  faults timed to the building of the map. No partitions.
- **Promises:** (1) every receipt is a row of `hops.parquet`; (2) no router, known or not, drops a
  reply or exceeds its rate; (3) each target has one row, with a reply or a reason; (4) two readers
  never get an older version, or a manifest other than the delivered one; (5) tight budgets only delay.
- **Answers:** last hops, links, gaps, aliases and 1,500 paths a round, against the truth.
- **Interfaces:** columns, RFC 5952 text, order and form of `path --json`, 404 before the first map,
  `processes.json`, no process left behind. Before the last three batches also: exit codes, one
  vantage, one target, 1 and 2 replicas, a dead gateway, and budgets of 1000/100, 20/5 and 8/2.

## Results

A fault is one process struck. The last three batches repeat the same seven scenarios. Two rounds
of the last were stopped for lack of time, before their readers' records were checked.

| | 710e43c to 7091ff8 | 0459e5a | 13a6766 | 71af05d |
|---|--:|--:|--:|--:|
| rounds | 44 | 16 | 16 | 14 |
| faults | 386 | 190 | 165 | 151 |
| results lost, targets dropped, versions out of order, hangs | 0 | 0 | 0 | 0 |
| **rounds with an overrun** | **3** | 0 | 0 | **1** |
| rounds with a wrong last hop | 14 | 7 | 5 | 7 |
| rounds with false links | 8 | 4 | 4 | 3 |
| rounds under 99% link recall | 7 | 6 | 5 | 4 |
| worst link recall | 97.8% | 97.0% | 97.1% | 97.8% |
| worst path accuracy | 83.4% | 93.2% | 92.4% | 94.2% |

## What failed

- **Budgets are not always kept.** Each overrun was one unlisted router that dropped 1 to 3 replies
  in a burst, at a peak of 42 to 67 a second. Three were in warm rounds, where the router counts as
  known, and one of those came before any fault. At 71af05d it was seed 9152, warm, without an
  inventory: a core router, 3 drops at 18 s. The cause is not known. Making a warm round start as
  slowly as a cold one did not remove overruns in virtual time.
- **Last hops of loops.** One rule overrode last hops at which other prefixes ended (14 of 3,000 on
  seed 9102), and was fixed. About one target in 3,000 is still wrong on most of these seeds.
- **False links**, up to 12 a round, reach `links.parquet`. All that were audited lay at per-packet
  balancers. The project's audit also found false silent hops in sampled paths of three rounds.
- **Faults cost links**, not only time: mostly parallel links and the way back in loops.
- One target was `no_vantage` while agents were alive. 71af05d gives such targets another reason.
- Listed routers of 8/2 are used at about 15% of their rate: 397 s for 300 prefixes, against 40 s.
- With an `address` column, about two thirds of all hop results are toward nearby addresses. Last
  hops do use the named one.

## Alarms that were the checker's own

- Equal rows in `hops.parquet` are repeated probes with the same round trip to the microsecond. In two
  batches 11 pairs were equal, against 13 to 18 at each distance of 1 to 5 µs either way.
- At 71af05d one kill of the whole command came after it had delivered map 3, so the rerun rightly
  made map 4. The checker reported a wrong version and missing receipts; all are in maps 3 and 4.
