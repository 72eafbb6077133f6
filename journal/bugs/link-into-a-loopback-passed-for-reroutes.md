# A failed link into a loopback passed for two reroutes

The test against random changes found it, in one run.

## How it showed
At 5ebb9b93, `python -m tests.monitor.test_model 6002 6002` gave no `link_down` for a link into a router that answers from its loopback, but `rerouted` for two of the origins behind it.

## Cause
A detour shows such an address too, so the hop before it must be asked, if the link serves several origins. That was judged by the link's witnesses.
A warm round had heard it toward two of three origins, and those two fell on one of the four places for witnesses. So the detour counted as a crossing.

## Fix
The map's inferred paths say so too, by the sample that already counts an event's paths.

## Test
`test_a_link_into_a_loopback_is_named_if_its_witnesses_have_one_origin` in `tests/monitor/test_links.py`. The seed's run, resumed before the failure with these sentinels, named the link.

## Cost
A second sentinel for a few more links: 51 of that map's 100, instead of 47.
