# One replica on another fleet's disk deleted the maps on all

## Who found it

An independent tester of the operator's tools, a model.

## How it showed

A fleet had map 1. One replica was started on the directory of a fleet that kept maps 2 and 3. Within a minute map 1
was gone everywhere, and the other fleet's inputs were in force.

## Cause

Two fleets were told apart only by a version that both had. Pruning limits merge by taking the higher.

## Fix

A replica that finds no name for its fleet draws one while it catches up. Once a majority has echoed its names, it
counts as named. Two majorities meet, so two named disks of one fleet share a name without any leader. Disks that
share none refuse each other. An empty disk takes its name from the replicas that it catches up from, and not from
its first caller.

The credentials' authority was not used as the name, since credentials may be made anew.

The same disk could stop every reader: its higher incarnations made the others' answers look outdated. Only replicas
that serve are now heeded for that, but in a catch-up's last call.

A directory that no replica of this version has run on has no name, and is still told apart only by its maps.

## Test

`tests/store/test_restores.py`: `test_nor_do_its_higher_numbers_prune_ours` and
`test_a_disk_of_a_fleet_that_restarted_more_often_holds_up_no_reader`.

## Cost

One more write when a replica starts.
