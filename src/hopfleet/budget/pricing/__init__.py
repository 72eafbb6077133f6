"""A shard's side of the budget: who may answer a probe, what must hold it, and who did."""
