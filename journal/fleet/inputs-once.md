# Keeping the fleet's inputs once

## Problem

Whichever replica led read its own copy of the operator's files. With the blocklist edited on one
replica, `round reload` printed "Reloaded" and the blocked prefix was probed: at once if another
replica led, or in the first round after a failover. `every_hours` and `keep_maps` could change with
the leader in the same way, and the second deletes maps.

## Options

These were compared on reasoning. Only the last was built.

| option | why not |
|---|---|
| Refuse a reload unless all copies agree | No reload while a replica is down, which is when a prefix may need blocking. The files still live three times. |
| The command uploads the files of the machine that it runs on | Run on the wrong replica, it undoes an edit and reports success. It also breaks `--coordinator` without `--config`, and jobs that drop in new targets without a reload. |
| At each round's start, adopt the files if the replicas that answer agree | With the edited replica down, the stale ones agree, and the blocklist shrinks. |
| **Store the job, and each replica's fingerprint as last seen** | Chosen. Only a copy that changed is an edit, so a stale one can never win. |

## What the rule needed beyond that

- Editing a stale copy would lose the edit that it missed. So one copy overrules the others only if
  it was up to date before, like a fast-forward. Otherwise all must be alike.
- A machine restored with old files looks just like a deliberate revert. So a round's start, which
  nobody watches, takes only edits that every copy has. It waits, and `status` says why. Going on
  with the stored inputs might probe what somebody meant to block.
- The replica with the edit does not write the round's job. If it froze and woke, it could replace
  the targets of a running round under the leader's own epoch. It only stages a bundle that is named
  by its content, and the leader's loader commits that.
- A running round keeps its targets, so a reload saves two things: the revised job, and the name of
  the whole staged one. Both are in one record, so no crash can part them.

The control store was not used for this: it takes 1 MiB, and may be lost and rebuilt.

## Check

`tests/fleet/test_reload.py` edits one follower, reloads, kills the leader and then the edited
replica, and runs a round from the two stale ones. Before, the blocked address could still be traced.
