# The census as arrays, for one reply a prefix

## Problem

Every prefix was a coroutine and had a second opinion from its last hop. The largest last hop gave 2.5 replies for each prefix, and its time is a round's floor.

## Design

Plain traces are rows of one table. Prefixes whose rows drew the same replies share one inquiry, so the verdict still comes from the one careful code, and nothing was written twice.
For the same reason I compared verdicts with the emulator's truth, and not with a second census beside the first.

A busy router answers the second vantage for a sample. For its other silent ends that vantage looks only past it. For refusals it takes the second look.

## Results

`bench.census`, virtual time, one run each. The budget was redesigned in the same hours, so only probes and replies show this change alone. "Before" is from `census-without-a-chain.md`, or measured at 61310b0.

| census alone | done, s | probes a prefix | replies a prefix at the largest last hop |
|---|--:|--:|--:|
| `giant`, before, even with sampled second opinions | 3,619 | 16.3 | 2.03 |
| `giant` 1, tuned on | 1,152 | 14.6 | 1.33 |
| `giant/7` 1, before | 785 | 23.4 | 2.53 |
| `giant/7` 733 | 337 | 18.1 | 1.46 |
| `small` 1, before | 159 | 26.1 | |
| `small` 734 | 108 | 26.6 | |
| 400 prefixes behind 1 reply a second for each of 30 sources, before | 1,327 | 27.8 | |
| the same now, tuned on | 186 | | |

No last hop was false in those, nor on `30k` of `field` (731) and `rough` (3), nor on `small` 734 of `field`, `rough` and `operators`.

Of the 1.33, refusals' second looks are 0.15, loops 0.05 beyond their one reply, and samples, witnesses and the second vantage's longer paths the rest.
Nine probes of a dark prefix are its long look, so 13 is the least for it.

## What failed on the way

- **Excusing a router that has hosts.** Another address often wins a tie, so at first a lost vote did not end the sparing if any target answered through the router.
  On a drawn network that left 60 dark prefixes at a router that stopped one vantage. Now the winner must end the path to one of those targets too.
- **Counting by identity.** Each change of identity began a router's count anew, and it then passed for cool. Counts now move with their address.
- **Forgetting all precedents at a stop.** Cohorts have no later inquiry that would learn them again, so the sparing ended: 1.5 and 1.7 replies a prefix on `giant`. No drawn test shows this.
- **Beginning before any length is known.** A loop was then entered a dozen hops too deep, and walked back. Four prefixes go first.
- **A window that grows by quick ends.** 149 of 200 prefixes had begun on one vantage before its limit was learned, and a queued probe cannot be recalled: 370 s. With a bound on probes on the way down, 174 to 271 s.
- **A short wait in the last sweep** saved 3.6 s. A slow router's lone late refusal was then missed, so it went.
- **Equal ranks.** Most open blocks have rank 0, so the largest got an equal part of its shard's window. That is the likely cause of its 10 replies a second early in a full-size round.

## Chains

Two routers before a silent last hop each lie on some way to the other. Their addresses took turns as stops, up to eight times at 20 s each.
A witness must now pass the first stop too, and wins ties: a whole round on `small` 721 went from 275 to 193 s. On 250 random drawings with one to three stops, no end was wrong before or after.

Only an opinion that would win gets a long look. A brief one may win a tie within its /48, since the first vantage took that look.

## Not done

- Refusals' second looks are not pooled. An outage can give any code, so a router's own refusals say nothing of another prefix.
- A busy last hop that drops one vantage's probes toward a few dark prefixes is found only if the second vantage's path is longer, or by the sample. Every second opinion used to show it. One reply a prefix cannot.
- A flow through both routers before a silent last hop still starts an appeal, and so a second pass on a calm network: twice in one `medium` round.
- About a quarter of `giant`'s prefixes get an inquiry, and half of `small`'s. While its block is open, a prefix of `giant/7` takes about 1.5 KB, in models, records and witnesses' cases.
- Behind a limit of one Unreachable a second, each prefix's first probe takes a whole slot of it: 1,000 prefixes took 2,776 s, and 2,731 before.
