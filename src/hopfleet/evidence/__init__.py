"""What the packets prove, by rules that do not depend on who chose the probes.

The planner applies them to one pair at a time, to know what else to ask. The map builder applies
them to whole columns of saved results, which is why they use `&` and `|`.
"""
