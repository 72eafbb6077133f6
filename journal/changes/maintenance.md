# Names, slow links and planned work

## Names
An event is read where no map is at hand: in a chat, or after its map is pruned. So the monitor writes the names and labels into it, and nothing looks them up later.
Labels are sorted lines in one string, in the job and in the map. A dictionary would have to be decoded whole by every command that opens a map.
Only the far address's label describes a link. The near address is the one by which the flow entered that router, and its circuit is another.

A filter by prefix or AS goes by the paths of the event's own map. The event's witnesses are a sample, and would leave out most customers behind a failed link; the latest map may no longer have the link.

## One event for a slow link
A subject for each link would need its own usual time, and a link's delay is known far less well than a pair's. So the first pair to place a change at a link tells of it, and others that place theirs there keep quiet.
At first the closing event was placed anew. After a new map, that failed for want of the old times of each hop, and the next pair then told of the fall as news. It now keeps its place.

## Maintenance
Windows are kept in the event log, so the leader marks an event as it saves it, and no failover parts the two. The monitor knows nothing of them.
Marking alone would hide a link that never comes back. So a planned outage is saved once more when its window has ended, with the same `confirmed`: a later time could make the log drop the monitor's next event as outdated.

Declaring went through the API at first, which has the map. But a fleet's own credentials hold no token that may operate, so the leader finds the routers itself, in a chore.

`trace --crossing` cannot confirm a drain: it traces one fixed flow of each pair, and behind a balancer of 16, none of 20 crosses the router a quarter of the time. `maintenance check` sends the very flows that met it in the round.

## Vantages
Who measured a link says little, since a round asks as few vantages as it can. The ranking goes by whose paths have it. Counting by confirmed routers gave each vantage the core's links as its own, as each enters by another interface.

## Times
On a cancelled map of 600 vantages and 400,000 prefixes, with 110,000 links and no trees, in one process: finding a router's addresses 0.04 s, its flows 0.08 s, naming an event 0.2 ms, a page of origins 0.01 s.
Filtering 10,000 events took 0.3 s by router, and 2 s by prefix or AS. The ranking of vantages needs trees, and has not been timed on a large map.
