# One link's failure hid another's

The test against random changes found it.

## How it showed
Of links that failed within seconds of each other on one path or in one bundle, or while no monitor ran, only one was named. A link behind an open failure gave `rerouted`, or nothing.

## Cause
A failure explained every lost wire on its paths. A wire whose near router answered from a new address lost its sentinel. Flows that had only shifted by a hop no longer counted toward a wire's origins.

## Fix
A failure explains a wire only if the flows are not back on their old way between the two. A wire whose far end still answers is watched by that. Shifted flows count.

The first try asked whether the flows meet what *may* be the near router. The budget's identities join unrelated routers, and a working link was named.

## Test
`tests/monitor/test_links.py`, `tests/monitor/test_model.py`.

## Cost
Each such wire gets its own search, of up to 256 flows.
