# Keeping an etcd member from voting on an old or empty disk

## Problem

Take B down, write through L and A, kill both, give A an old or empty disk, and start A and B. They
elect a leader, and the acknowledged write is gone without an error. Both variants are reproduced
in `tests/control/test_member.py`. No value of `--initial-cluster-state` is safe in every order of
starts, and a disk cannot tell that it is old.

## Options

Only the last was built. The others were rejected on reasoning.

| option | why not |
|---|---|
| Clients remember the highest revision, and stop if it falls | Notices the loss afterwards, and only if such a client survives. |
| Count starts, and have peers remember the count | A copy taken since the last start has the right count. |
| After a whole restart, `--force-new-cluster` on the best disk | It drops entries past the *recorded* commit index, which lags on followers. For a moment it also acknowledges writes on one disk. |
| Treat every restart as a lost disk; without a quorum, compare all logs | Chosen. |

Rejoining as a learner takes 0.24-0.39 s, so an ordinary restart needs no fast path, and the
recovery code runs every day instead of once a year. It costs no fault tolerance: two voters of two
are needed, just as two of three are while one is down.

For a whole restart, Raft can be made to do the choosing. If only a bare majority runs, a leader
needs every vote, and the member with the most advanced log votes for no one behind it. That needs
the end of each log without starting etcd, hence 90 lines that read its write-ahead log. A test
compares them with what etcd reports.

The price is availability. With a majority down, the cluster waits for *all* members. "B is away and
A restarted" cannot be told from "B is away with the only sound copy and A was rolled back".

In one run of 35,000 writes over 200 s, the database levelled off at about 4 MB. A member then
rejoined through a snapshot in 1.5 and 1.6 s, and the log reader still agreed with etcd.

## What failed

- **A promotion is not on disk when etcd confirms it.** The first version passed its scripted tests,
  and then hung in 4 of 24 random storms and in the benchmark. In each storm that hung, the promotion
  was in the logs, but past the recorded commit index: etcd writes that index only along with a
  later entry. The member restarted as a learner, and the chosen majority had no quorum. Now a
  member counts as a learner until it has pushed two more entries through. If a learner would be
  needed, a member that was passed over votes in its place, from an empty directory if its log adds
  nothing. After that, 24 of 24 storms passed (240 faults, on two loaded cores).
- Every log that ended in term 1 was first taken for an unfinished bootstrap, and wiped. A restored
  backup looks the same. Now only a minority of such logs is discarded.
- A lock around membership changes delayed the next rejoin by a 4 s term whenever its holder was
  killed. Three members need none, since no second one finds a quorum while one is out.
- etcd refuses a trust file that also holds a key, so its credentials are two files.

## Left open

If a real learner is strictly ahead of every voter at a whole restart, it is chosen and no leader
is elected. This is safe, but an operator must delete its directory. It takes a rejoin, a restart of
all members and a write in flight at the same moment, and no storm has produced it. It has since been
[reproduced and fixed](../bugs/etcd-without-a-leader.md).
