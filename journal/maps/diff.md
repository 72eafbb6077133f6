# Telling change from balancer noise

[A later design](diff-by-branches.md) has replaced most of these rules.

## The problem

Of 3,000 pairs on one unchanged `small` network, mapped twice, 75% to 82% had different routers in
the two maps. The test for each rule below was that pair of maps, which should show nothing, and a
third map after the network had evolved, judged by the emulator's truth. Seeds 1 and 2, simulated.

## Links

| rule | unchanged: called gone or appeared | not looked at, either way |
|---|---|---|
| compare by (near router, far interface); gone if a pair that crossed it now goes another way | 25 (seed 1) | 167 |
| also: near ends with a common successor are one router, and the far interface must have stopped answering | 1 and 1 | 28 and 60 |

Most of the noise was one wire under two unconfirmed aliases. After evolution, the final rule called
8 links gone, 5 rightly, of 6 that were; and 14 appeared, 8 rightly, of 11. Some wrong calls may be links that the other round missed.

## Paths

| a parting is a balancer's if | unchanged paths flagged |
|---|---|
| the two routers are recorded siblings, directly or through a third | 4.5% (seed 1) |
| or either round's tree for the prefix has both interfaces | 2% and 14% |
| siblings, or both rounds saw both detours and these are equally long or in the same /48s | 3% and 3% |

My first guess was that `siblings` would cover all balancers. It leaves out the busy ones: traces
enumerate those in passing, and no vantage probes one hop twice. The second rule failed because
trees begin at the crossings, and many balancers lie before them.

What remains is mostly a wrong inference in one of the maps, which had 92% to 96% of paths right. The
last rule flagged 101 of 123 pairs that had no router in common with their old path at some hop. It
misses a true move between two equally long ways that both stay in use.

## With better maps

Once 98% or more of paths were right, the same rules on seeds 11 to 14 flagged 2 to 72 of 5,000
unchanged paths. Of those 96, 62 were two true flows of a balancer whose branches differ in length,
and 34 a wrong inference. They flagged only 259 of 516 paths that had changed.

A real round that was cancelled after 14 s called 16 links of an unchanged network gone. Their near
routers had answered 16 times, but to the probes that begin a round, which do not look for branches.
A cancelled round now proves no link absent.

## A proof for each reroute

The rules above still called up to 9% of paths rerouted on tiny networks that had not changed. No
rule about two inferred paths can do better, since either may be wrong. But a flow keeps to its path,
so I joined the two rounds' results on (vantage, target, method, flow, hop limit). On eight unchanged
tiny networks, 17,000 probes were in both rounds and not one had another responder. After evolution,
0.05% to 13% had.

What remained was which pairs such a contradiction speaks for. Seeds 1 to 8, tiny, evolved: 623 of
4,752 pairs had changed, and the old rule flagged 422 of them and 53 others. Each cell gives the
changed pairs confirmed, and the unchanged ones.

| the probe was | either responder is only on its path | both are on their paths, one only there | the same, and the paths part |
|---|--:|--:|--:|
| toward the prefix | 94, 15 | 85, 9 | 73, 0 |
| or toward its tree's | 178, 55 | 167, 24 | 154, 0 |
| or from the same vantage | 424, 114 | 417, 34 | **397, 0** |
| any | 480, 226 | 472, 118 | 402, 0 |

"Any" gains little, and at full size every core router would be in some contradiction. A tree's base
added nothing. Counting an answer that turned into silence confirmed about 20 more, but a lost reply
is no proof.

Other options:
- Fisher's test on how often each round met the two detours. The rounds use different vantages, so
  their draws are not exchangeable. Not built.
- The join in DuckDB on hops.parquet, which would serve older maps too. It reads both maps whole, and a
  path's history would do so for each. A 32-bit hash of the flow beside each reply in the index costs
  4 bytes a reply, and makes the join a search.

On new seeds (11 to 14, `small`, 80,000 pairs each way) none is wrongly rerouted, where the old rule
flagged 293 on unchanged networks and 110 on evolved ones. The price: of 1,186 changed pairs that the
old rule flagged, 700 are now only unconfirmed. That share depends on a warm round sending old flows again.

With per-packet balancers at 30% instead of 0.2%, 4 of 5,900 pairs were wrongly rerouted although
addresses on doubted links are ignored. Requiring the new responder to be new to that pair and hop
removed one of them and cost nothing. The other three lie behind a balancer that neither round noticed.

## Branches

Once paths listed their branches, a pair was called rerouted though both maps listed the same ones. Its
two spines took different sides of an uneven diamond, and another vantage's flow had moved between
those sides. Routers that both maps list for the pair now neither part its paths nor prove anything.
Only pairs whose spines part are widened for that.

Routers on any doubted link were barred from proofs. When `unconfirmed` became a doubt, that silently
took in most hubs; now only `per_packet` does. The tables above were not measured again.
