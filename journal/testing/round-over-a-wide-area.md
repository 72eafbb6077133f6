# A round on real processes with wide-area delays

## The question

The budget assumes that a probe arrives within 190 ms of its slot. Real rounds had been run on loopback only, and an agent whose delay jumps might miss every slot.

## The run

Three replicas and twelve agents, each in a network namespace, on two cores. A proxy delayed each direction between an agent and a replica by its own 14 to 156 ms, with up to 30 ms of jitter. Replicas were 30 ms apart.
The network had 1,500 prefixes and 300 routers. After 60 s the way to one agent jumped to 350 ms, and after 150 s both ways of another to 300 ms.

## What it showed

The round sent 216,000 probes in under 400 s, and passed every gate. No router was overrun, and the highest peak was 47 a second.

Both agents went on probing after their jumps, the first more slowly. Some minutes later they counted as away, presumably as round trips of about half a second are the most that an agent may have. One run.
