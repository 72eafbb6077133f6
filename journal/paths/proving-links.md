# Publishing only the links that the packets prove

All figures are from the simulator, in virtual time.

## The problem

The first release repeated one end of a new pair once. A `meridian` map then had about 300 false
links behind per-packet balancers, and with `--rough` 27 of 30 `small` seeds had some, nearly all
across a router that forwards expired packets. The rule lived inside the planner, so nothing could
check it afterwards.

## The design

An impostor's two ends are never met by one packet, so each repeat halves its odds. Enough repeats
for all 600,000 pairs of a large round, about 18 each, would be a third of its probes. Three things
bring that down:

| part | what it saves |
|---|---|
| 6 repeats for an ordinary pair, 18 for a suspect one | impostors come in crowds, and one caught wavering makes its neighbours suspect. Links proved before that are proved again |
| one sighting for a pair that three proven links imply | a hub of 9 ways in and 9 out needs 17 proofs, not 81 |
| the cooler end repeats more | a hot router gives 1 repeat of 6, or 4 of 18 |

The ends are asked one after the other. Asked together, the budget would interleave the probes, and a
balancer that takes turns would answer each end alike every time.

## What let impostors through

`python -m bench.proving` traces 1,500 prefixes of a `small` network in full and proves every pair.
Per-packet balancers were made 5 to 15 times as common as usual, and odd routers 5 times.

| rule | `per_packet=0.03` | `rough`, `per_packet=0.01`, `odd_replies=0.02` | `field` |
|---|---|---|---|
| one steady end is enough; 4 seeds | 2 false links | 3, and 4 false gaps | 1 false gap |
| both ends steady; a limited router anywhere in a gap; 8 seeds | none in 14,000 | 4 links, no gap | none in 14,446 |

- **One steady end** is sound in logic: if every packet meets A, whatever follows is linked to A. It
  fails in numbers. One flow took a short branch 1 time in 20, so A answered 19 times in a row by
  chance. Proving one of 8 even branches to 18 bits would take 93 repeats. The real links of a
  per-packet balancer now stay doubtful.
- **Both ends steady** still passed pairs whose other branches were silent at both hops. Nobody else
  ever answered, so nothing looked suspect, and among 40 tries runs of four turn up. Three of those
  four were replayed, and all were of this kind. Two lost replies now make a pair suspect.
- **A far end that answered one hop early** was taken for the sign of a router that forwards expired
  packets. Once it was a shorter branch. Only a quoted hop limit of 0 counts now.
- **Implied by one shared successor**, the builder joined two hops that a flow had met on either side
  of a link failure, in 1 of the first 12 whole rounds with `--rough`. For pairs that no planner
  vouched for it now wants two. On five maps that cost 1 link of recall in 12,700.

## Gaps

No number of unanswered probes tells a silent router from a drained one. So the builder doubts a gap
when a router that loses replies is known to answer inside it. On `small` with `--rough`:

| a router counts as limited | seed 1: false gaps | paths unknown | seed 7: paths unknown |
|---|--:|--:|--:|
| by one address's losses, on any pair that was seen | 3 | 16.7% | 10.4% |
| by all its addresses' losses or a learned limit, and not on pairs across a forwarder | 0 | 2.1% | 1.1% |

The second row is two changes. Pooling removed the false gaps, whose routers had lost replies at
other interfaces. The unknown paths came from the pairs across forwarders.
That rule was still too blunt without any loss. On `medium`, per-packet branches that were silent
made a few hubs look limited, and a hub precedes many far ends: 33 true gaps were doubted, and 1% of
the paths became unknown. A router in a gap's first hop must now be known to follow its near end,
which left one. And a gap that had 4 silences before a sibling branch was found fell short of the 10
that it then needed, which cost one `small` map 6% of its paths. The planner now always sends 10.

## Verdicts and results

The builder could ignore the planner's verdicts and go by results alone. But an address that starts
to waver after a shard has finished would then take true links with it. So a verdict stands unless a
result speaks against it, and the builder adds any other pair that meets the rule.

`hops` got no time column. Probe ids grow with time within a shard, and all that the rules ask is
the order of one flow's probes.

## Result

Whole `small` rounds of the real planner, on seeds not tuned on (201 onward):

| profile | rounds | false links | rounds with false gaps |
|---|--:|--:|--:|
| `plain` | 25 | 0 | 0 |
| `operators` | 12 | 0 | 0 |
| `rough` | 25 | 0 | 3, with 1, 3 and 8 |

Proofs took 13% of a `small` round's probes, about 5 for each published pair.

The false gaps that were looked at each hid an unlisted router of 10 replies a second, which left 10
probes or so unanswered. Mostly it had never been heard before that far end, so nothing tied its limit
to the gap. Asking again at the round's end, when limits are learned, is the next thing to try.

The next false gaps that I read were of another kind: the limited router *had* been heard on both
sides, but its losses had made those pairs `per_packet`, and such pairs did not count. On eight saved
`rough` rounds with about 1,640 gaps:

| a limited router hides in a gap if | false gaps | true gaps doubted |
|---|--:|--:|
| plausible pairs put it there | 7 | |
| the pair after it may be any sighting | 1 | 0 |
| and the pair before it too; taken | 0 | 21 |

Eleven new `rough` rounds (seeds 5 and 11 to 20) then had no false gap or link.
Two `field` and three `plain` rounds lost no gap. Doubting every gap whose near end has a limited
successor, which would cover a router never heard before the far end, costs 17 to 46% of the true gaps.

I also spread the nine repeats over 2 s, since probes that come together find a bucket empty together.
On three `rough` seeds the planner then noted 33 false gaps, not 45, and one or two still reached each of two maps.
Those rounds and a `plain` one took about 20% longer, one run each, so it was not taken.

Silence at a path's start has no link to bear it out, and one lost reply at hop 1 made it. Checking it
against the vantage's other probes took false silent hops on three `field` maps from 140, 117 and 159
to 1, 16 and 1, and added 4 to 7 points of path accuracy.

## An empty round

Leaving such a round unpublished would have parted round numbers from map versions everywhere, and
broken the promise that every target is listed. It is published under its number, and only the
pointer to the latest map stays behind.

## False silences that were probes past the end

Three real `medium` rounds (seeds 7001 to 7003) had 1, 2 and 2 false silent hops, and all failed the gate. My guess was lost replies.
None was: in 300,000 random pairs no silence was false. All five were in wrongly inferred paths that were too long, at a hop where the
pair's own flow had already ended. That unanswered probe counted as having *met* the silence, and so kept it from being doubted.

| rule, on the same three maps | false silent hops | right of 60,000 paths |
|---|--:|--:|
| any unanswered probe meets a silence | 5 | 57,110 |
| not one after its flow's last answer | 1 | 57,098 |
| and a silence past the pair's own sighting of the last router is `unknown` (tried on the map that was left) | 0 | the same on that map |

The index keeps a twelfth of the misses.

One of those maps had a false link behind a per-packet balancer. Two border routers shared three addresses of one neighbour, so one
sighting was enough, even for a suspect. Now it is not, if every vantage that saw the pair also saw one of its ends waver.

## Tight routers in gaps

- A router of 10 a second that answers from `fd00::1` is never an end of a proof, so its losses never showed. On a `field` network
  of 1,500 routers it gave 1,481 false silent hops. A gap of one is now doubted if such a router was seen next to both ends: none were left.
- A doubted gap still makes paths `unknown`. So the planner asks 16 more times beside a router that has lost replies. With the
  changes to the ladder below, a core of 10 a second with burst 1 was mapped in full on 30 of 30 seeds.

The ladder of limits took any further misses for a lower limit. But at a hub they come from probes that nobody foresaw, and from its
other interfaces. So it went down to 1 a second, then excused the router, and the fleet flooded it.

| tight `up`, `core` and `agg`, 10 seeds, virtual time | false or not ended in 600 s | incomplete | seconds |
|---|--:|--:|---|
| before | 4 | 1 | 259 to 600 |
| no rung that its replies have outrun | 2 | 4 | 142 to 600 |
| and an excuse ends when misses outnumber replies by 12 | 1 | 2 | 129 to 600 |
| and pieces share what they have outrun, and gaps are asked about for longer | 0 | 0 | 118 to 216 |

A router beside a per-packet balancer's silent branch has misses too. Never excusing one that had outrun 1 a second held it at 1 for each source, and a
`plain` round took 437 s. Always excusing it once left 12 of 20 tight rounds incomplete. So a router whose misses go on at the lowest rung left returns to
10 a second, and stays there only while it has a miss for every twenty replies. With three tight routers in a row, 2 of 10 rounds then keep a few unknown hops.

## Two false links on `meridian`

Seed 8202 at 099cb4a published two, both proved by one vantage whose fourth router balances each packet between an answering branch and a silent one. Such a flow loses replies but never wavers,
so the vantage was not marked unsteady. One pair passed as unsuspected, with six repeats. The other was tried by 15 flows, and an end that answers half the time at last gave a long enough run.
Not fixed: a pair's failed tries should count against it, and patchy ends should taint their vantage's later hops as wavering ones do.
