"""The agent: it sends leased probes on time, matches replies and hands in results.

`clock`, `session` and `prober` have no I/O and no clock of their own. No module here may import
numpy, pyarrow or aiohttp: a machine may run hundreds of agents.
"""
