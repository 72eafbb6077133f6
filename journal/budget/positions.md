# Proving routers apart, in place of capping all that share a /48

Figures are single runs in virtual time unless marked. Planner and calendar changed all the while, so only figures in one row or one table compare. *Peak* is the most requests at one router in a second; the share is 50 and the budget 100.

## The problem

Nine rules bounded the pieces of an unlisted router. They held up to two thirds of a round's critical path, and backlogged hubs answered 9 to 12 a second.
[Loosening one](sharing-turns.md) gained nothing. With the slow start, the trust cap, the /48's accounts and the hop limits' timelines off, four `small` rounds peaked at up to 94.

I logged every reply of those rounds with its true router. In each near miss, pieces that one vantage had seen both of mostly had the same reply hop limit there, and round trips within 3 ms. Their /48s often differed.

## What was built, and what each part gained

*wide* is `medium` with `agents=600 prefixes=6000 routers=1800 origins=120 transits=40 core_routers=16 inventory=0`, for its first 50 to 70 s. The hop limits' timelines are off there, as they bound nothing in a large network.

| step | measured on | result |
|---|---|---|
| hosts by position, a /48's account for the first 8 replies, and nothing else | `crowded` 2; `narrow` 4; 30,000 prefixes | peaks 97, 75 and 109 |
| and a slow start from 12 a second, over 300 replies | the first two | 66 and 58 |
| the same | drawn hubs with every link in a /48 of its own | 4 of 8 overrun, at up to 356 |
| and the hop limits' timelines for all that is not proved whole (b47a639) | the same | none overrun |
| the same | *wide* 1 | four hubs at 102 to 128 |
| and unproved steps, and Echoes from three landmarks | *wide* 1 to 3 | 94, 95, 92 |
| and a slow start by the part of the vantages that see it (5ee5393) | the same | under 67, under 67, 79 |
| Echoes no longer pay for an error at hop limit 64 | `plain` 21 | their median delay fell from 9.5 to 1.4 s, and waiting at hop limits to a tenth |
| a family that comes apart gives up its account | `plain` 31, cold and warm | median under backlog from 22 and 23 to 30 and 35 |

On real processes at full size, with d4addc1, nearly all of the 30 hottest routers answered 34 to 50 a second after ten minutes, listed or not. That round was stopped, and has no audit.

## What failed

- **Replies alone compare too little.** The way into a hub depends on the vantage, so with 600 vantages its pieces have none in common. Unproved steps gained most: hosts by a common next address were right for 20,000 replies and wrong for 2,000. Hosts by place alone were right for a third.
- **Landmarks alone** cut the replies outside a hub's largest family by only 30% in a replay. Their use is that they end a newcomer's wait and free it from the hop limits.
- **Sharing by place for ever** made families of 6,600 replies where the hottest router had 4,300. **Parting after one link** let a hub run as two or three pieces, since these take different links of the same bundles. Hence 30 replies for each next address.
- **Treating all that is not proved apart as one router** cannot work at size: most last hops have no vantage in common.
- **A large origin's last hops** lie in a few places, and few reach 300 replies. Some 800 shared two accounts. With a share for every 24 of them, and loops no longer taken for egresses, the census of the largest origin was as fast as with no hosts at all for its first 240 s. An egress hub's pieces and a loop's faces then passed for such a site, so only last hops count, and 48 to a share.
- **Round trips as a veto on a common next address** parted a router from the addresses by which loops return to it. Only Echoes may veto.
- **Streams took a router's many faces for many routers**, and sped up: 350 a second at a router before 300 customers that loop. They now count replies by family, and newcomers' by /48. In a drawn network of one /48 without Echoes, 900 last hops of one prefix each go two to three times slower for it.
- **A rate for the Echoes to each /48's newcomers** ended an excess of Echoes at that router (110 a second). But the next full-size round sent 600 alias probes a second for 3,400, probably as their workers all waited at a few large blocks. It now holds only for a /48 with most of the network. That cure was not run at full size.
- For some minutes main had families without a pace, after a merge. `tests/budget/test_pieces.py` showed it.

## What is left

- A last hop that 80 origins enter by chains of five lengths peaks at 115 to 135, against 127 under the old rules, and at 230 if a third of its prefixes loop. The emulator's replies go back as far as their probes came, Echo Replies too, so it looks like five routers or more.
- A router that answers from 8 egresses into a loop looks just like 8 last hops whose prefixes loop. Parted after 30 replies, it dropped 176 to 343. Such pieces now need 300, and none of 8 rounds dropped any. They still part then.
- An egress that votes have merged into its neighbour's identity is booked there. On `operators` 33006 such a router peaks at 88. Letting any difference in alias signals vote against a merge might cure it, and was not tried.
- The helper takes about 0.5 cores while a full-size round discovers addresses, where the old search took 0.2 at two fifths of the probe rate. A look takes some 0.2 ms of Python.
- An address still gets 3 Echoes in a warm round, though its position could be saved.
