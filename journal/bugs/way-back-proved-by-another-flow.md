# A recurring loop's way back was published as a link

## Cause
The verifier voided only a reply by which a flow had *itself* come back to a router, and excused all such replies toward a prefix that truly loops.
A walk that skips the nearer hops proves the step back without either sign. The planner does not notice, since the loop is there again when it looks.

## Fix
A reply proves nothing if it steps back to an address that its vantage knows as nearer, and any flow toward that prefix has gone round either end of the step.
Toward a prefix that loops, that holds once its answers have changed, but not for steps at its own last hop.

An end is also withheld if it is a loop whose last hop has, for longer than an outage, refused a probe that also went round. One round had published a refused target as `loop`.

| rule | 8 drawn rounds with a loop that flaps; 51 with one loop of 1 to 10 s |
|---|---|
| before | 3 of the 8 had false links, and none of the 51 |
| toward a looping prefix that has changed, only replies right after its last hop count | none of those 3 was cured, and 3 rounds lost true links |
| **steps back** | 2 were cured, and no round lost a true link |

These are the same saved rows, built again. In the third, the loop stood for the round's last 140 s, and was published as that prefix's end: see the [known issues](../../docs/known-issues.md#maps).

## Tests
`test_nor_one_that_was_proved_by_a_flow_that_only_stepped_back` and `test_nor_is_one_that_takes_turns_with_its_last_hops_refusal`.

## Its replies were measured hops too
In four of the 8 rounds, traced targets' paths listed the loop's routers beside the true ones, as if behind a per-packet balancer. Most such replies were the only one of their flow.

A router behind uneven per-packet branches shares its nearest hop with others. One that has answered eight repeats there, and never gave way to another, does not. If such a router comes back in a flow, there was a loop.
Replies from such routers, two or more hops past their nearest, then place nothing.

| whose replies | traced targets that still listed one, from two vantages of those four maps |
|---|--:|
| only those that prove no link, toward prefixes that were traced again | 22: those that answer were never traced again |
| toward the prefix that went round | 4 |
| **toward all prefixes with its last hop** | 0 |

Test: `test_a_later_turn_of_a_passing_loop_is_no_measured_hop`.

Three calm rounds of 500 prefixes (`plain`, `field`, `operators`; new seeds) had no reply that either rule applies to. One at 50 times `churn`, built with and without them, had the same links and right paths, and 5 fewer of 252,210 branches.
Of 7 further rounds with a loop that flaps, none had a false last hop, and two had the faults below.

## Still open
A loop at the last hop itself, for 38 s in every 60, gave six targets the ending `loop`, and its way back was a link. Only silences speak against it there.
An `unstable` target's own path can still show a loop's replies.
