"""The processes of a round, without their I/O: shards, which drive plans, and the keeper."""
