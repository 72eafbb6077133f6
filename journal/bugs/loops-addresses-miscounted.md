# A loop's own address passed for its way in

A full-size `meridian` round, seed 600301, put a loop's last hop at 15 in place of 17.

Its routers were joined by eight links that took turns. Sixteen probes to each router had missed one of the addresses. It then answered in the first turn, and passed for the way in.
Probes rightly found it on the same router as the way back, so the loop was moved back. Where the last hop's own address is missed, the wrong router is published.

| change | drawn loops, in virtual time | false last hops | wrong distances | probes |
|---|---|--:|--:|--:|
| An address that first shows beside the loop's is looked for in a late turn, with up to 16 probes at each router for each known address | 160, of 8 links | 71 to 0 | 41 to 0 | +0.3% |
| | 160, of 16 links | 119 to 0 | 20 to 0 | +21% |
| Only late turns say which addresses are the loop's. A longer branch had brought the way in among them | 3,000, behind a rare shortcut | 1 to 0 | 0 | -3% |

The first two rows include the last change. The seeds are those on which the fixes were tried.

Sampling eight times for each address, whatever the first turn shows, left 4 of 160 wrong or misplaced at 16 links, on other seeds. The search for a plain reading prefers just the flow that has missed one.
Looking for missed addresses only after the first turn was placed left 1.

Test: `test_an_address_of_a_wide_per_packet_bundle_is_not_taken_for_the_way_in`.
