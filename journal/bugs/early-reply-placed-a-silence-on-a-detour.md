# An early reply placed a silence on a detour that a later reply avoided

Found by the audit of the cold full-size round on `meridian` 940401, at 187c5f03. It was that round's one false silent hop.

## How it showed

The path from v557 to 3fff:12b:4250::/44 had 19 hops, and was silent at hop 14. Its longest true flow has 18, and meets the silent router at hop 13. Routers answer at hop 14.
The true branches differ in length by two, so the hops on both sides each had a right address, and the silence counted as false.

## Cause

The tree has a false detour of one hop, from router 213 by 220 to 229. Both 213 and 220 lead to 229, and toward this prefix no vantage goes from one to the other.
The index has that step as measured by one flow, against 16 for the direct one. No flow's rows have both routers, so the builder derived it. I did not find from which rows.

The pair has two replies, at hops 8 and 11, and no unanswered probe. From hop 8 the tree's measured steps lead into a silence at hop 13, and by the detour at 14, so both counted as placed by the pair's own results.
Of two such flows the list follows the longer. The reply at hop 11 is past the detour, and every way on from it answers at hop 14.
The reader knew that, as `avoided`, but held it only against the results toward the tree and its base.

## Fix

A silence that the pair's heard flows avoid is not placed by its own results, unless they show it directly or lead into it before the next hop that was heard.
The list then follows another flow, or the hop is `unknown`. That path is now silent at hop 13. It still lists the false branch, and so is still wrong.

## Options

Each was tried on that map, with 400,000 random pairs, and 100,000 drawn by their replies so that all have results of their own. Only the paths whose listed flow changed were judged.

| | random: changed | right, before and after | with replies: changed | right, before and after | untrue silences, before and after |
|---|--:|--:|--:|--:|--:|
| make the silence `unknown`, and keep the listed flow | 3 | 3, 0 | 165 | 160, 0 | 2, 0 |
| **do not place it, so that another flow is listed** | 3 | 3, 3 | 179 | 168, 129 | 2, 0 |

The pairs with replies include the audit's pair. The fix costs 0.04 points among pairs with replies, and nothing that the random pairs show. No other map was measured.

## Test

`test_a_reply_before_a_detour_places_no_silence_that_a_later_one_avoids`, in `tests/maps/test_shifted_silences.py`.

## What is left

A false detour can still shift a silence of a pair that has no reply after it.
The same audit set apart an untrue silence from v025 to 3fff:f1:8607::/48. That prefix is in another class's tree and has no reply from that vantage, which is the known issue of a stranger's silent hop.
