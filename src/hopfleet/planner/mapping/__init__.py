"""The order of the steps: for a routing class, for a block, and for a shard's blocks."""
