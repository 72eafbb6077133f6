# The census: last hops for one reply each

The largest last hop owes one reply for each of its prefixes, and that is a round's roofline. So the census must ask it
once, ask the routers before it hardly at all, and still never take a lost or late reply for the end of a path. Probes past
the end cost no budget, so a trace comes down from there.

All figures are from virtual time, with the census alone on `medium` and one shard unless stated. Seeds 1 and 2 were used
for tuning, and seed 11 was not. The calendar changed during this work, so times are comparable only within one row.

| seed 11 | last hops right | probes a prefix | replies a prefix | largest last hop: replies, prefixes |
|---|---|---|---|---|
| `plain`, cold | 99.996% | 4.15 | 1.58 | 1,123 for 1,000 |
| `plain`, warm | 99.997% | 2.41 | 1.39 | 1,034 for 986 |
| `field`, cold | 99.977% | 6.43 | 1.91 | 1,131 for 1,000 |

The aim was 3 probes cold and 2 warm. A dark prefix needs three even with a perfect guess (two past the end, one at it).
The rest is the descent (1.7 against 0.85 for a perfect guess) and the long looks (0.5), which shrink as last hops grow.

## How much silence makes an end

A router's record counts the paths that ended there and those that went on. Each silence multiplies the odds of going on by
the share of probes that are lost, until they are under 1 in 10,000. Alone, that fails behind a tight router: with 313
prefixes at one reply a second, 40 tries were all lost, and each false end made the next look more usual.

| on `field`, seed 1, with a prober that learns no limits | wrong of 100,000 | probes a prefix |
|---|---|---|
| tries from a loss rate for each router, up to 40 | 259 | 9.1 |
| few tries, then sweeps over a router's ends until one finds nothing there | 568 | 5.0 |
| and one sweep over all ends on a lossy network, repeated at each hop where it finds any | 145 | 5.8 |
| and a sweep counts only 1 s after the last find, and looks past a silent hop too | 115 | 6.6 |

A rested bucket answers at least one probe of a sweep, which is why an empty sweep is evidence and 40 silences are not. With the
real calendar, which learns the limit, the last design left 6 wrong that the audit of the time did not miscount. It still fails
when other work drains the bucket throughout: the sample's bursts do so at an edge that sends one Unreachable a second.

## What else was tried

| change | gain, or why it went |
|---|---|
| start at the 93rd percentile of lengths, not the 80th (95th now) | hot load 681 to 294 on seed 2, for 0.1 probes a prefix; the first run also had a faster ramp |
| a window that grows by 32 for each answer, not 8 | no earlier end for the largest last hop: the calendar's own ramp binds |
| footprints by address, with all above 1% | a router with many addresses fell off the list and got 154 requests in a second; now by identity, the 8 likeliest |
| sweeps in the order of completion | late Unreachables finish last, so they came as one burst: 12 routers overrun in a warm round, then none once shuffled and waited for |
| one trace at a time at a router without ends | a transit router before a silent one held 1,000 prefixes for 350 s; the gate now widens unless retries are what succeeds |
| rejecting a near end that two longer views outvote | retraced a whole last hop (2,043 replies for 996); a host's quote right behind it now settles the matter |
| each vantage tracing anew for every comparison | dead space cost 122 probes a target; traces are now kept for the comparison |

## Loops

No sign tells for certain whether the last router of a turn is new or the way back. Aliases, reply hop limits, a shared subnet and
other prefixes' ends leave about 5 wrong in 100,000 on generated networks and 13 on real operators' graphs, nearly all of the
census's errors without loss. So each loop that is walked now gets about two probes toward its last address. If they pass the
router before the turn or the one in it, that address is a new router's. If they arrive as the trace did, it is the way back.

| the census alone, 40 `small` seeds, 120,000 prefixes | wrong on `plain` | on `operators` | probes a prefix, `plain` |
|---|--:|--:|--:|
| signs only | 4 | 28 | 4.45 |
| with the probes, and the smaller changes of the next section but one | 3 | 21 | 4.52 |

That is less than I hoped for. Where a prefix is engineered, the route to the link's address differs from the prefix's, and says nothing
or misleads. It does cure the clusters that fail the gate on a small network: a last hop with only looping prefixes, behind a router that answers
from its egress or loopback (seed 21: 3 wrong, then none). Believing an arrival at the right distance without asking the hop before was fooled by uneven diamonds.

## Route changes

A map that merged replies from before and after a change had 43 to 53% of its paths right when every site changed. Asking the
block's first answer again before its trees are written costs one probe a block. If it differs, the trees are spanned anew and the
builder lets no older reply place a router. 19 of 20 such rounds are now wholly right. A change that leaves that answer alone,
or comes after the check, is not seen: with three core links failing in a `small` round, 80% of paths are right, against 94%.

## Noticing loss, and other causes of false ends

- The census repeated one probe for each last hop, and called the network lossless after 25 answers. At 1% loss that happens three times in four,
  and then no sweep was made. The proofs' repeats now count too. Five `field` seeds went from 15 false last hops to 2, both in loops.
- A sweep can find nothing because other work keeps a bucket of Unreachables drained. A lost refusal shows that there is such a bucket, so dark ends one
  hop short of it take six silences.
- A host's answer from before a route change, and a router's from after it, made a false end. The host is asked again for a router's first end.
- Uneven per-packet branches repeat a router as a loop does. A known loop is now taken on trust only by a trace without a silence or a host's answer.
- Behind a rare long per-packet branch an end takes some 90 silences. The block now goes to another vantage, once. With one steady vantage of two, the eight
  slowest of 20 seeds went from 370 to 590 s to between 60 and 430, six of them under 150. Widening the gate of first looks did not help.
- Ends are saved at once and revised when the block is done, so a successor kept 12% wrong ones in a drawn round. It now traces again those from whose
  router a link leads to another last hop, unless the block was done.

## Not done

A last hop that limits each source is asked from one vantage: 400 prefixes at one reply a second took 472 s with 30 vantages idle,
and such routers make `field` take 40 minutes. Dealing a strained router's doubtful prefixes out to other vantages would cure it.

## Loops again

Most wrong loops on operators' graphs took the way back for a new router, because other prefixes end there. Those come in through the last hop, by a route of another length.
So fewer than 16 ends now count only at the same hop. And a probe toward the address that passes the router in the turn counts only if it does so at the trace's hop.

| the census alone, 40 `small` seeds (tuned on) | wrong on `plain` | on `operators` |
|---|--:|--:|
| before | 2 | 21 |
| now | 4 | 5 |

Twelve other seeds had 1 and 2. Of the 26 wrong loops on a `meridian` map from before this change, about ten were behind a per-packet balancer. What is left is mostly a last hop with only looping prefixes, behind a router that hides its ingress.
