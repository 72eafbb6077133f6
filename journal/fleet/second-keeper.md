# A second keeper

## Problem

No probe is booked without the keeper. On the batches of a full-size round, a third of the way through, a new one took 32 s to start on a busy core:

| | s |
|---|--:|
| reading the job | 2 |
| checking 1.5 GB of batches, which a worker must first fetch | 4 |
| decoding its tables | 10 |
| rebuilding the routers | 16 |

With a last map it takes longer still.

## Options

| option | |
|---|---|
| replicas filter the tables, or the keeper saves checkpoints | leaves the 16 s; not built |
| a second keeper follows the first one's feed | what the first had not passed on would be lost, and a lost offer of blocks is awaited for ever; not built |
| a second keeper follows the saved batches (chosen) | it knows exactly what a new one would, and a test compares the two |

Both hold a role of their own for life, and compete for the office. A role "spare" that turns into the keeper would have had to change its port and its name in mid-life.
A round of under five shards has one keeper, which starts within the old term.

## Figures

Following 3.6 GB of a full-size round's batches in 2,780 steps took 159 s of CPU and 1.3 GB. Taking office then took 4.2 s, since its tables were in thousands of pieces.
They are now joined as they come. On a tiny network, with a start made to last 10 s, probes came 4.0 and 4.7 s after the keeper was killed.

## What is left

The streams' samples die with the keeper, so all begin again at one router's rate. On `medium` in virtual time, 34,000 probes a second fell to about 100,
doubled each second up to 10,000, and were back at 29,000 after 25 s. Samples could be passed to the second keeper, but that was not tried.

## A warm start

A full-size warm round waited 46 s for its keeper, which made a router for each of the last map's 900,000 addresses. It now makes those that have ties, and any other when it is first met.
The start takes 15.5 s of CPU, against 34.9. Half of the rest is the identifier, settling the last map's ties.
