# Upgrading a running fleet

CI compares the shapes of messages with the last release's, and opens what each release stored. It runs no process of an earlier release. So a model upgraded a fleet of 66c9476b, built from that commit, twice.

Each fleet had three replicas, a worker and three agents with `--receipts`, all on one core, and an emulated network of 24 prefixes. It monitored. Before the upgrade it had published map 1,
reported a failed link, granted two tokens and revoked one, and was in round 2.

| order | control | what happened |
|---|---|---|
| The changelog's: pause, replicas, worker, resume, one agent. The other agents after the round | etcd | No process logged an error. Map 2 had all 5,806 receipts |
| No pause: the worker, an agent and a follower in round 2. The worker back to the old release, and the other replicas, in round 3. The rest in round 4 | embedded | The old leader's builder [crashed three times](../bugs/upgraded-worker-cost-a-round-its-map.md), and the upgraded replica built map 2. Maps 2 to 4 had all 27,881 receipts |

In both, map 1's links, the event and the list of tokens were unchanged, and the revoked token stayed out. No map was partial or had a false link or last hop, and no router was overrun.

**Not tried:** an old leader that starts a round beside upgraded replicas, or that meets a new kind of event. By its code, the second ends its process before it writes anything.
An old leader also rewrites the events without the fields that it does not know, and would take a side map for a whole one. Hence the changelog's advice to use nothing new until all are upgraded.
