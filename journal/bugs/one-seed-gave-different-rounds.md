# One seed gave different rounds

A simulated `small` round sent 205,861 probes in its first 80 s. With other objects lying between the graph's, the same code sent 205,907. So a test could pass alone and fail after another.

## Cause
Routers and interfaces hash by their address in memory. `Comparison.take_in` sought the first of a set of foreign answers. A log of every probe showed that this is where the two runs parted.
mypy's types then listed every loop over a set of such objects. Two more could matter: the order in which `Search._follow` restarts routers, and that in which a throttle releases them.

## Fix
All three keep their order. A whole `small` round then took the same probes and seconds under both layouts.

## Test
None. The runs parted only after 203,000 probes, and a check of types takes too long.
