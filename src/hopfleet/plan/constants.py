"""Every tuned number of the planner, each with its reason."""

# The end of a path

LONGEST_PATH = 48  # hops; few real paths reach 32

# Proving a link

LATE_REPLY_S = (
    2.0  # routers answer from a slow path, and the tightest buckets gain 1 token a second
)
SPARED_HEAT = 0.05  # above this, the cooler end of a pair is asked instead
PROOF_TURNS = 10  # twice what a suspect pair takes without loss
VAIN_TURNS = 3  # without any answer, after which another flow must try
