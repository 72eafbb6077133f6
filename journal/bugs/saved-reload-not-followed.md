# A reload that was saved, and never announced, was not followed

## Who found it

A model that read the code suspected it, and a developer of the coordinator, a model, reproduced it.

## How it showed

The leader was killed between a reload's two writes. Shards on the other replicas went on probing what the saved job
blocked. And a reload whose loader died at its end was refused, though its job was in force after the next restart.

## Cause

Workers read the job again only when the record's revision changes, and a new leader kept the revision. The loader
saved the job, and the leader changed the record only if the loader lived to answer.

## Fix

Every new leader draws a new revision. A loader only stages its job, and the leader puts it in force. So a loader
that dies has changed nothing, and the rule for one that died after beginning a round is deleted.

## Test

`tests/fleet/test_mishaps.py`: `test_a_block_is_followed_though_its_leader_died_just_after_saving_it` and
`test_a_command_whose_loaders_die_at_their_end_has_changed_nothing`.

## Cost

Every worker reads the job once more after a change of leader.
