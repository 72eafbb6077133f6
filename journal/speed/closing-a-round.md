# The last steps of a round

A round ends 40 s after its last silence, refusal or loop. So any step that starts after the census's own 40 s pays that wait twice.
All figures are from single `small` rounds in virtual time.

| change | by itself |
|---|---|
| One search for a loop's ways back in place of two. A known way back takes one probe, and none at the last hop | seed 2: 12,880 probes to 5,055, the same links and 294 s |
| Leads wait for their block's searches, and no longer for 30 s | At full size searches come minutes later, so leads had cost 520,000 of the first 8.5M probes. They then cost under 1,000 of the first 12M |
| Leads and the look past targets start once the trees are written, not after the census's second look | none: 166 to 168 s, and 103 to 104 s with free budgets. It removed the second wait from one critical path, and another took its place |
| The reading of a loop has rank 0 | 168 to 164 s, within the noise. Single probes of late blocks had waited 47 s at a hop limit's timeline |

Not built: sparing the recheck of a refusal or loop that the census has already met twice. In the last 25 s of a round there were 90 rechecks, a third of them for silences.
One unexplained silence holds the round as long as all 90.

The sample stays a coroutine. It is under 1% of a full-size round's probes, and on no critical path that I saw.
