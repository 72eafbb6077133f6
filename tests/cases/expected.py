"""The claims that today's fleet does not yet meet, on at least one shape or seed of a case."""

FAILING = {}
