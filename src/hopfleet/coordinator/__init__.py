"""A coordinator replica: the processes that run planners, and the life cycle of rounds."""
