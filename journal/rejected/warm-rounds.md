# Rejected ideas: warm rounds

Each was judged on the code of its day.

| idea | why not | entry |
|---|---|---|
| Keeping the paths that a few checks confirm | kept paths that had changed | [warm round keeps old paths](../bugs/warm-round-keeps-old-paths.md) |
| Knowing every link from the start | false aliases form before the trees, and spines skip hops | [warm rounds](../changes/warm-rounds.md) |
| Dropping only the branches to a vanished link | a new link moves flows too, and the old branch stays up | [warm rounds](../changes/warm-rounds.md) |
| Replaying one link for each budget identity | 3.5% of the links lost | [warm rounds](../changes/warm-rounds.md) |
| Giving up on a link whose flow went elsewhere | 0.1 to 0.5 points of links lost | [warm rounds](../changes/warm-rounds.md) |
| Replaying at full speed | overran routers | [bursts](../budget/bursts.md) |
| Taking only another router's answer for a route change | a shorter route gives silence, or the target's answer | [results have a time](../changes/results-have-a-time.md) |
| Confirming a change one probe at a time | 160 s after a core link's failure | [results have a time](../changes/results-have-a-time.md) |
