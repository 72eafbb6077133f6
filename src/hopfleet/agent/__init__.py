"""The agent: it sends leased probes on time, matches replies and hands in results.

`clock`, `session`, `prober` and `courier` have no I/O and no clock. No module here may import
numpy, pyarrow or aiohttp: a machine may run hundreds of agents.
"""
