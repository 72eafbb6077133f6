# Two attempts to loosen the rules for what may be one router

All runs are single ones in virtual time.

## A turn for each of two linked routers

A link proves two identities apart, so they need not take turns in their /48.

| `small` `plain`, seeds 1 and 2 | round | median replies a second under a backlog | highest peak |
|---|---|---|---|
| as it is | 562 and 339 s | 9.5 and 10.4 | 50 and 51 |
| linked identities share a turn | 513 and 326 s | 10.7 and 10.9 | 52 and 51 |
| no turns | 389 and 300 s | 8.8 and 9.5 | 56 and 81 |

The gain is within the noise of one run, so it was not kept. Without turns the rate does not rise, as the slow start and the /48's newcomers hold the same routers next. These rules have to go together.

On seed 1 the planner's footprints at the 15 hottest routers came to 32,400 slots for 27,700 replies, and precautions to 4,300, mostly for alias probes. Listed hubs were booked 1.4 to 1.5 slots a reply,
and unlisted ones 3 to 4.4. So at hubs it is the allowance that wastes time, and not the mark-up on chances.

## A small round on a tight budget

120 prefixes at 10 replies a second take 920 to 1,024 s, although the hottest router gives only 460 to 630 replies. Most probes wait for the slow start or for a hop limit's timeline.
With the slow start, the cap on trust and the hop limits all but off, the round takes 568 s. So only removing the rules that guard a small network's hub reaches 600 s, and barely.
The round sends 200 probes a prefix, which is the other half of the cause.

An identity's allowance is now doubled in networks of 100 to 400 interfaces, where each hop limit is held to one router's share anyway. Two seeds took 740 and 760 s, for 860 and 1,080, with peaks of 6 of 10.
A hub in pieces that lies at several hop limits has less margin there than before.

All these rules were later [replaced by positions](positions.md), the doubling too.
