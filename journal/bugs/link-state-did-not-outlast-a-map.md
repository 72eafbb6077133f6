# A link's state did not outlast a map or a monitor

Independent tests of the distributed core, and of monitoring, found it.

## How it showed
After a round in which a link was down, its relapse gave no event. With a loopback at its far end, no later failure did. A return late in a round was announced twice, or the links of
the way round were called down. A successor did not mark a relapse as `flapping`. After a pause, `link_up` was dated at its start. A link of a bundle got no `link_up` while a sibling was down.

## Cause
A monitor got only the open events, and watched only the wires of its map. It remembered "new" links by their far addresses, without end. It looked for a return with the old flows alone,
which a balancer deals out anew, and took the time before it asked.

## Fix
A monitor gets the history of each subject that is open or has changed since its map's round began. A link that has returned explains the idle wires of its way round
(`monitor/effects.py`), and is watched by its own flows if the map lacks it (`monitor/returns.py`). New flows join the watch for a return.

## Test
`tests/monitor/test_links.py`, `tests/monitor/test_model.py`.

## Cost
About one more probe a second for each link that is down.
