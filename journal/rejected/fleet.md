# Rejected ideas: the fleet

Each was judged on the code of its day.

| idea | why not | entry |
|---|---|---|
| An agent changes rounds on a coordinator's word | a stale one made it drop unsaved results | [agent timing](../fleet/agent-timing.md) |
| Ed25519 for cheaper handshakes | it costs as much as P-256 | [calls](../fleet/calls.md) |
| Each watcher polls the control store | etcd used 1.2 cores with two shards | [coordinator](../fleet/coordinator.md) |
| Agents hang up on a late shard | shards spent 92% of their time on handshakes | [coordinator](../fleet/coordinator.md) |
| No garbage collection in workers | 72 KB leaked with each closed connection | [coordinator](../fleet/coordinator.md) |
| Believing a promotion that etcd has confirmed | 4 of 24 storms hung | [etcd old disks](../fleet/etcd-old-disks.md) |
| A lock around changes of membership | a term's delay whenever its holder was killed | [etcd old disks](../fleet/etcd-old-disks.md) |
| Datagrams in place of relays | not built: our own cryptography, loss and MTU handling | [relays](../fleet/relays.md) |
| Catching up one segment at a time | 19.6 s for 1.9 GiB, against 6.9 s for 1.5 | [result store](../fleet/result-store.md) |
