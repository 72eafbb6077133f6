"""Every tuned number of the planner, each with its reason."""

# The end of a path

LONGEST_PATH = 48  # hops; few real paths reach 32
