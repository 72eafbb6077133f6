"""Every tuned number of the planner, each with its reason."""

# The end of a path

LONGEST_PATH = 48  # hops; few real paths reach 32

# Proving a link

LATE_REPLY_S = 2.0  # routers answer from a slow path, and tight buckets gain 1 token a second
SPARED_HEAT = 0.05  # above this, the cooler end of a pair is asked instead
PROOF_TURNS = 10  # twice what a suspect pair takes without loss
VAIN_TURNS = 3  # without any answer, after which another flow must try

# The census

FIRST_GUESS = 18  # hops, before any path is known: a little more than most are long
START_QUANTILE = 0.8  # of a block's path lengths; probes past the end cost no budget
WAVE = 3  # hops asked at once on the way down, where time matters more than probes
SMALL_BLOCK = 64  # prefixes; a larger block has enough under way to hide its waits
WINDOW_GROWTH, WIDEST_WINDOW = 8, 4_000  # prefixes under way: more for each length found, at most
USUAL_LOOK, LONG_LOOK = 2, 9  # hops past a router: for each prefix, and for a few of its prefixes
FALSE_END_RISK = 1e-4  # a tenth of the share of last hops that may be wrong
FIRST_TRIES, MOST_TRIES = 3, 40  # at the hop after a router where no path has ended, and anywhere
FICKLE_MISSES = 0.6  # of probes past a router, where a flow has paths of several lengths
LATE_S = 3.6  # Address Unreachable waits 3 s for neighbour discovery (RFC 4861)
LATE_SHARE = 0.1  # of targets that seem dark are such
RETRY_PAUSE_S = 2.0  # at most; the tightest common limit refills in 1 s
OPINIONS = 3  # vantages, the fewest that have a majority
OWN_HOPS = 2  # lie on a vantage's way to everything, as a rule
STRIKES = 3  # blocks in a row in which others saw further, that make a vantage bad
FRESH_S = 0.5  # a reply this recent came in while a probe that has just timed out was under way
OUTAGE_S = 45.0  # is waited out; routing converges sooner
TWIN_FLOWS, FIRST_TWINS = 3, 8  # toward a prefix, at this many behind an address and each 4 times
RARE_RESPONDER = 0.01  # of a kind of probe's answers, below which a footprint leaves it out

# The sample

SAMPLE_SCALE, LARGEST_SAMPLE = 1.25, 1_000  # pairs: times the root of the targets; 2 points wide
SAMPLE_TURNS, FEWEST_SAMPLED_AT_ONCE = 2, 64  # a pair takes 10 to 20 s, and must not be the tail
SAMPLE_LOOK = 4  # silent hops that end a sampled path
SAMPLE_WAVE = 8  # flows at once, which no bucket minds
MOST_SAMPLED_FLOWS = 64  # at one hop; enough for 11 branches
SAMPLED_HEAT = 0.25  # above this a router answers one flow of a pair, and its branches go unchecked
