# Dividing the targets among shards

## The problem

Shards got runs of origins in the order of their numbers, at an assumed 7 probes a prefix. An origin stayed whole, and nothing moved.
On `meridian` with 19 shards, one had 177,000 prefixes and another 82,000. A job of one huge origin used one shard.

## Options

| option | prefixes in a shard, on that network | kept |
|---|---|---|
| runs of origins | 82,000 to 177,000 | no |
| each origin to the lightest shard, largest first | 103,000 to 108,000, and 137,000 with the largest origin and half as many blocks | yes |
| slices for every large origin | not run | no: each slice needs its own trees, and its own sample of second opinions at the hottest last hop |
| slices only for an origin that outweighs a shard | none on `meridian` | yes |
| the keeper deals blocks as shards ask | not built | no: it would have to save each deal before answering |
| a shard hands over blocks that it has not begun | | yes |

A handover is a row of the giver's findings, and others see findings only once they are saved. So it needs no new message, and no crash gives a block two owners.
Each row holds the shard's whole offer. A first design had rows for requests, gifts and an empty backlog. But a successor passes on only its last batches,
so a taker could have heard of the empty backlog without the gift, and ended.

A block that has begun stays, since results have an order only within a shard. So do blocks with a sampled or watched pair, and those without `asn`.
The gain in time is not measured: with like shards on one machine there should be little. A test with a shard that crashes every 5 s shows its blocks moving.

## What I got wrong

- The first cost counted the vantages, as the old one had. A reload can add vantages in mid-round, and dealing by size would then have moved nearly every block.
- The builder assumed that an earlier release had traced a prefix in the same shard. Its batches now go first, and all their results are outdated.
- The census asks a few prefixes of other shards. Had one of those changed its route, the shard would have outdated it and then crashed.

## Open blocks

Only spanning was bounded, and searches rank last. So nearly all blocks stayed open, at about 3 MB each with 600 vantages. The bound now lasts until a block is done.
It does not keep a block's last probes from queueing at a hub: see [the full-size rounds](full-size-with-columns.md).
