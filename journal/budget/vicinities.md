# An account for all that may lie in one place

Figures are single runs in virtual time. Drawn hubs had a keeper that counts 20,000 interfaces, so that the hop limits' timelines guarded nothing, and each link in a /48 of its own.

## The problem

[Families](hosts.md) part once their members' links differ. But a hub with a way in and a way out for each origin has the links of many routers. Nothing then bounded the sum of its pieces.

## The options

- **Families that never part on links.** Not built: they are transitive, and one family of 48 hot routers would need many hours.
- **A family whose rate grows with its load.** Not built: a hub that is one family today would lose its bound inside a large one.
- **A second account, outside the families.** Built. It only ever adds a bound. It gets a share for every 10,000 replies, so N replies need 200 s × (1 + ln(N / 10,000)) if each books one slot.

The last step is a guess toward more load. A hub that stays in pieces is held under its budget only until its vicinity has given some 16,000 replies.

## Who follows whom

*Cost* is a cold round of `medium` 2 with `agents=24 prefixes=12000 routers=2500 origins=250 transits=40 core_routers=30`. The hubs ignore Echoes and alias probes; figures are peaks in a second.

| rule | 16 ways, from ingresses | 150 ways, from egresses | cost, s |
|---|--:|--:|--:|
| none | 107 | | 296 |
| follow an earlier address in the same place | 72 | 193 | |
| follow the earliest chain that any one vantage sees there; a share for 20,000 | | 112 | 849 |
| chain only by three vantages or Echoes; a share for 10,000 | 67 | 216 | 435 |

The third probably chained most routers without Echoes into one vicinity, which would guard nothing once it had grown. The fourth was kept. Its round also had a second vantage for every last hop, and 18% more replies.
`small` 1 took 266 s for 255 on `operators`, and 487 s with every router ignoring probes and the large keeper.

An independent test drew 150 unlisted last hops at one site. On real processes they took 276 s, against 140 s at 478ac3b1, and 595 s with one of them listed at 20 a second.

## What is left

- Hubs of 150 or 240 egresses without Echoes, where each is seen by one vantage. They peaked at 216 and, under the third rule, 211.
- A last hop that 80 origins enter by chains of five lengths peaks at 514, against 788 in a longer run before. The emulator's replies go back the way that their probes came, so even its Echoes put it in 14 places.
- A router before 16 customers that loop peaks at 96 in its second second, as before.

By their packets, the first two are many routers. Only a rate for all unproved addresses of the network would bound them, and 50 a second would not end a full-size round.

### A later attempt

Narrowly seen addresses followed the earliest one in their place, so a mute hub lay in 12 to 19 vicinities. Following the most widely seen one instead put more of its replies in one, but did not lower the peaks:

| hub | before | with it |
|---|--:|--:|
| 60 egresses | 175 | 158 |
| 60 ingresses | 163 | 162 |
| 150 egresses | 117 | 195 |

It was not kept. The overruns begin in the first seconds, when each address has been heard by one or two vantages, and so looks as any new router does. A cure must hold the first replies of all new addresses to one router's rate: hours for each million replies.
The same holds for the last hop with 80 ways in, whose packets are those of 80 last hops. Where under 500 interfaces have answered, the hop limits' accounts hold both.

The site of 150 last hops beside a tight listed one cannot be freed either. Its packets are those of that router with 149 unlisted ingresses, and counters may be one for each line card. Most of its replies are proofs and searches, so a planner that saw a vicinity's load might halve its time. That was not built.

## Rounds of that day

No listed router dropped a reply in the first 130 to 250 s of `rough` 720101 to 720106. Unlisted tight ones dropped 39 to 384. No whole panel has run.
