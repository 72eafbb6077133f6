# Testing the promises from outside

## Problem

Simulations run the cores, but not the processes, sockets, files and control stores around them. The
promises also had to be checked without believing anything that the fleet says about itself.

## Choices

**The injector reads only `processes.json`.** Hooks inside the fleet could aim at exact moments, but
would test a different build. Exact races are scripted in virtual time instead, in the store's tests.
The price is that nothing shows when a wiped replica has caught up, so disks are spared for 15 s
after one is lost. A victim is frozen while its disk is swapped; otherwise the supervisor, which
restarts it in 0.1 s, would win the race.

**A checker without evidence fails.** No receipts, no readings or a lagging emulator would otherwise
pass. Each checker is also shown to fail, on falsified records and on a build with a flaw patched in.

**Readers are compared across clients.** A request may not get less than any request that ended
before it began. Comparing each client only with itself would miss a stale replica that always
serves the same client.

**The scripted test waits for receipts, not for time.** Each fault then meets a fleet that is
probing, and further rounds run until the script ends, however fast the machine is.

## What it showed

- With a fault every 4 s, two `small` rounds (one on each control store) took 282 faults and broke no
  promise, over 284,606 receipts and 31,205 readings. The planner of that day missed the recall and
  path gates with or without faults.
- Those faults were costly: 155,263 probes against 72,358 on the embedded store, and a long tail in
  which each new owner sent thousands of probes for a shard that was nearly done.
- After a coordinator's death on `medium`, new shards were ready in 4 to 8 s, and the rate took about
  13 s to return. The keeper replays all findings when it starts: that grew from 1.8 s to 6.8 s
  within four minutes of probing, on an overloaded machine.
- A replica with a full disk would have kept winning its roles and failing at them. It now waits
  before it claims one, and steps down as leader.
- The overload test failed once, on the first planner, and its output was lost. Its receipts, targets
  and map were right, which points to an overrun; the simulator found one among alias probes in the
  same code. Six later runs passed.
