# Stops that remain, and those that were run again

All runs had two cores, and at most 240 targets.

| case | what is known | what is left to try |
|---|---|---|
| [The keeper's worker is lost](second-keeper.md) | With five shards and two workers, the emulator got no probe for 3.6 and 3.9 s | The same at full size |
| [One lossy vantage](../bugs/one-lossy-vantage-limited-the-hubs.md) | One of eight vantages was drawn behind a per-packet balancer with a silent branch. Two rounds learned no limit, and took 433 and 470 s of virtual time, against 406 s without it | The full-size round itself, where the fault needed a first limit |
| Two prefixes behind a listed router of 1 a second | The round ends, in 1,250 to 1,894 s of virtual time on three drawings. The other 20 prefixes are slowed too | Finding which precaution holds those back |
| A round whose shards and keeper are partly of 0.4.0 | That keeper passes on no `gaps`, and such a shard leaves its predecessor's `silences` unsettled. The builder publishes neither as a silent hop, since a gap that has rows stands only if one says that it lasted. So the cost is an `unknown` hop. A rolling upgrade in a round of 120 targets, with a tenth of the routers silent, passed every gate and lost none of 21,929 receipts | Nothing: the released code cannot be changed |
| Memory that still grew in the last five of 20 rounds | One replica and two agents ran 25 short rounds, each cancelled after its first results. From round 10 to 25, the replica's processes grew by 1.0 MB and an agent by 0.03 MB. Python's live blocks stayed level, at 426,087 and 426,469 in the main process, and no type of object gained more than 20. So no object leaks there, and the growth is probably the allocator's | Whole rounds on etcd. `bench.leaks` lowers its fleet's priority, and starves on busy cores |
| After a majority has crashed, progress needs every replica | No disk can tell that it is old, so the absent one may have the only sound copy of a confirmed write | Nothing that keeps the first promise |
