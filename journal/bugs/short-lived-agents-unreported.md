# Agents that all kept dying made no `problem`

Probation excuses short lives when most agents have them, since the fault may be the coordinator's link. That also erased the only count of them.
A second count is never excused, and `status` names those agents from the third short life until one lasts.

Test: `tests/shard/test_crash_loops.py`.
