# Stops and gaps in access that remain

| case | what is known | what is left to try |
|---|---|---|
| Reloads that [had not answered after 25 s](independent-check.md) | Under 50 faults in 700 s, the slowest of 15 took 7.1 s. A survey waits 10 s for a replica that is silent, and a change of leader starts it again, so 25 s can still be passed | Ending the wait once the control store shows that replica to be down |
| Two prefixes behind a listed router of 1 a second | The round ends, in 1,250 to 1,894 s of virtual time on three drawings. The other 20 prefixes are slowed too | Finding which precaution holds those back |
| After a majority has crashed, progress needs every replica | No disk can tell that it is old, so the absent one may have the only sound copy of a confirmed write | Nothing that keeps the first promise |
| A keeper that always crashes | It holds the round up until that is cancelled | Running it without its resolver of identities, as [a shard runs without its planner](bugs/planner-crashed-without-end.md) |
| A restore forgets a block or a budget cut that no file has | Only agents that heard of a block keep it | Signing both for the agents to keep, as with [revocations](bugs/restore-undid-revocations.md) |
| `read.token` cannot be replaced alone | Replicas derive it from `api.token`, and need no copy. With a file of its own, a replica that was not given the new one would still accept the old. Not built | Revoking it, and workers' and operators' certificates, through the store |
