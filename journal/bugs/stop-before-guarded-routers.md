# A router that stops most vantages can stand as a `disputed` last hop (open)

## Who found it
A developer of the census, a model.

## How it showed
A provider's router dropped the probes of three vantages of four, toward dark targets, where no router can be probed. It was published as the last hop, with the true one as the other candidate.

## Cause
Only what shows an order counts against an end: a path that passes it, a target that answers, or probes from one end toward the other. Here there is none.

## Why no probe mends it
Take the same network with an anycast site behind that router, in place of its filter. It is then those vantages' true last hop, and every probe that can be sent draws the same reply.
Votes cannot decide, since either end may be the stop.

The other choice is to publish no `disputed` end. But two addresses of one last hop are disputed too: on one tiny round (`churn` 83007) that would have withdrawn 20 of 160 ends, all of them true.

## Test
`test_most_are_stopped_toward_dark_targets_where_routers_cannot_be_probed` in `tests/planner/test_witnesses.py` is expected to fail.
