# Closing checks overran a router in pieces

`hopfleet simulate --profile narrow --seed 920118` at a8956702 asked an unlisted last hop 110 times in a second. It answers from its egresses, and the map had its nine addresses as six routers.

## Cause
When a round closes, all vantages' checks of a looping prefix begin together. Their probes named no router, and 57 of them met at that one in half a second.

## Fix
They are booked at the prefix's last hop, with a chance of a half. That burst is gone.

## The second cause
The same round still peaked at 101, by searches and proofs. I suspected the [faster slow start](../budget/filling-the-share.md). **That was wrong:** five pieces at the old rule's 20 a second, beside a whole one at 50, are no bound either. The pieces had no account in common at all.

The router lies behind branches of several lengths, so each flow's replies come back over another number of hops.
- It refuses UDP from one common source. But an alias needs the Echo and the refusal to come from equally far, which held for four addresses of nine. The others passed for routers without a signal.
- A vicinity needs equal hop counts at all three landmarks, so each piece had its own.
- The routers before and after it are silent, so no link tied them.

## Its fix
**Hop counts never part what may be one router's egresses.**
- A refusal from another distance than the Echo is saved in `refusers`, which votes for one identity. The map does not read it, since a firewall gives the same.
- An address whose links an egress could have shares a vicinity with those that follow the same address, if most landmarks hear them as soon. Behind a silence, its /48 stands for that address.

Single runs in virtual time, on seed 920118 at later commits. Waits are those of all probes at vicinities.

| rule | peak | with its refusals switched off | waits, s |
|---|--:|--:|--:|
| neither | 79 | | |
| refusals alone | 56 | | 9,200 |
| round trips place every address that follows the same one, without refusals | 68 | | 356,000, and the round took 281 s for 215 |
| refusals, and round trips only for those that lead to one router | | 97 | 13,500 in 140 s |
| and for those between silences | | 69 | 25,700 in 140 s |
| the same, but nothing follows them there | | 82 | 7,600 in 135 s |
| only other such addresses follow them, as built | | 65 | 17,900 in 120 s |

While any address could follow an egress, `operators` 762 waited 265,000 s at vicinities, and took 313 s for 279. In a large round such chains would also merge places into accounts too large to guard any. As built it waited 8,200 s there, and took 303 s.

A drawn hub of eight egresses peaked at 152 and 168 without a signal, and at 54 to 72 under forms of the new rule. With a common source it peaked at 69 and 119, and now at under 50.

## What is left
Egresses before silent last hops, behind a router that answers and uneven branches, look like a site's last hops, and only equal hop counts join them. Between silences, a piece joins once its first link is proved.

## Tests
`test_its_blind_probes_are_booked_at_the_last_hop` in `tests/planner/test_explanations.py`. `test_egresses_behind_branches_of_three_lengths` and the next in `tests/budget/test_vicinities.py`.
