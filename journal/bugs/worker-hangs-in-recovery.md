# A worker that hung before its first pulse kept its role

Recovery is one long step, so missed pulses were counted only after it. A plain limit would kill every successor of a large shard. Now a start is
stuck if it uses under 2% of a core for 2 minutes, or lasts an hour.

Test: `tests/coordinator/test_mandate.py`.
