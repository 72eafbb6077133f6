"""How a reader works out a pair's path and its branches from the index."""
