# Closing repeats overran a looping last hop

**Open.** The cold round of `meridian` 940401, with `refusing_unused=0.5`, at 187c5f03 on real processes, overran one router. It was unlisted, at 100 a second with a burst of 10. At 3,960 s it was asked 100 times in a second, and dropped 1 of the round's 1,799 requests.

## The probes
The router is the last hop of 164 prefixes, of which four loop. It has six links, answers from its egress, and gives no alias signal. So a loop's later turns show any of six addresses, by flow.

The busiest second of `hops.parquet` has 98 of its replies:
- All have the purpose `sample` and the step `recheck`. They came to 24 vantages, for the four looping prefixes.
- Each repeats a reply that was 26 to 50 minutes old: 76 of the census, 9 `twofold`, 8 `search`, 4 `loop` and 1 `lead`.
- The six addresses gave 27, 18, 17, 15, 13 and 8.

They fit `Strays.ask_again`. It passes over a loop's own replies, but `is_in_loop` knows only the last hop's identity and what a link leads to from there. The router's other egresses are neither. So each reply counted as a stray, and one for each vantage, hop and address was repeated, all at once.

## Why the calendar let them
Such a repeat names the address that answered before. No address got more than its own account allows, but nothing bounded the sum.

| account | what held |
|---|---|
| identity | The seven addresses were seven identities, each with 20 slots a second or more. |
| family | They lay in four, each with other routers. Three faces followed a sibling router of their own network. |
| vicinity | The map does not save it. See below. |

I worked out every address's Echoes again from the rows and the network. Branches of several lengths put the seven addresses in **six places**. Each place began with a stranger in another network, among the first 1,700 addresses to answer an Echo. That leaves only [the rule for egresses](closing-checks-overran-a-router-in-pieces.md#its-fix), and strangers defeat it in two ways:

1. **It is no union.** An egress takes the earliest name among its own place's and its neighbours'. If its own place's stranger is the earliest, it stays there, and its neighbours follow only at their next look. Three drawn egresses end in three vicinities.
2. **A vicinity grows with its strangers' replies,** by a share for every 10,000. If the egresses do meet, it is under the earliest name, where other routers' egresses may gather too. From 20,000 replies on, that allows 100 a second. Six drawn pieces beside 100 strangers of 250 replies got 132 slots in a second.

**I could not tell which of the two it was.** The six places had 10,000 to 26,000 replies each. But accounts are parted by kind of signal, and routers without any had given only some thousands of those, so the second needs egresses from other places.

## What did not reproduce it
Five drawn rounds in virtual time, of such a router with 24 or 72 vantages and a keeper that counts 20,000 interfaces, peaked at 87, 78, 61, 99 and 55. None overran it, and the four peaks that I read were of searches and the census. Their egresses shared a vicinity, but the loopback lay in another in all five, which is a third way to the same fault.

## The proposed fix
Not built or measured. It changes the slots of small rounds too, so it needs a panel of old against new.

**Strangers must never loosen the bound on addresses that may be one router.**
- Unite the unproved addresses that follow one address and that most landmarks hear as soon, the loopback included, whatever the order of their looks.
- Give that group an account of its own beside the vicinity, which grows only with its own replies. Here those were 1,798, so it would have had 50 slots a second, and the burst would have taken two seconds.
- The cost to watch is a site's last hops, which [look the same](closing-checks-overran-a-router-in-pieces.md#what-is-left).

`is_in_loop` could also accept any address that has answered in that prefix's loop. That would spare these probes, but bound nothing. Booking them at the prefix's last hop is no bound either: the map gives the three busy prefixes three different addresses of this router.

## Tests
`tests/budget/test_crowded_places.py` has an expected failure for each of the two ways. Both pass without the strangers.
