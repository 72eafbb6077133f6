"""The leader's work: rounds from start to map, and what operators are told of them."""
