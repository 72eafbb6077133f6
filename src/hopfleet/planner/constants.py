"""Every tuned number of the planner, each with its reason."""

from hopfleet.core import probes
from hopfleet.evidence import loops, trace

# Trying again

PROBE_TRIES, MOST_TRIES = 3, 16  # where one lost reply would mislead, and where most may be lost
FLOW_TRIES, AIMED_TRIES = 3, 12  # flows: where most will do, and where they must pass one router
STRIKES = 3  # failures of one kind, from which on they are no accident
PASSES = 3  # over work that can bring more of its kind

# The end of a path

LONGEST_PATH = trace.LONGEST_PATH

# Proving a link

LATE_REPLY_S = 2.0  # routers answer from a slow path, and tight buckets gain 1 token a second
SPARED_HEAT = 0.05  # above this, the cooler end of a pair is asked instead
PROOF_TURNS = 24  # enough where a third of the replies are lost

# The census

FIRST_GUESS = 17  # hops, before any path is known: a little more than most are long
START_QUANTILE = 0.95  # of a block's path lengths; probes past the end cost no budget
HOPS_AT_ONCE = 3  # on the way down, where time matters more than probes
LARGE_BLOCK = 64  # prefixes, enough to hide the waits of some behind others
FIRST_PREFIXES, BULK_WINDOW = 64, 8_000  # of each block at once, and of the rest in a shard
FIRST_ASKED = 32  # of a router's prefixes; after so many, a sample shows that it is still there
LAST_RANK = 1 << 20  # beyond any block's
WINDOW_GROWTH, WIDEST_WINDOW = 8, 4_000  # prefixes under way: more for each length found, at most
SHORT_LOOK, LONG_LOOK = 2, probes.LONG_LOOK  # hops past a router: that are asked again, and at all
RECHECK_GROWTH = 8  # a last hop's addresses are sought again at this many times its prefixes
FALSE_END_RISK = 1e-4  # a tenth of the share of last hops that may be wrong
GOING_ON = 0.03  # of a last hop's prefixes, that loop or lead on to a router of their own
SLIGHT_LOSS = 0.003  # above it, every silent end is asked about once more when its block is quiet
# Of routers, at most; and the risk that a lost reply hides one prefix's path behind such routers.
SILENT_SHARE, HIDDEN_RISK = 0.1, 1e-6
FEW_PREFIXES = 3  # that speak for a block, since any one may be odd
RARER = 3  # times fewer replies than its hop has put a router on a rare branch
# Of probes past a router where one flow has paths of several lengths, and where that router itself
# answers only some probes, as at the end of a rare long branch.
FICKLE_MISSES, PATCHY_MISSES = 0.6, 0.9
RAREST_BRANCH_TRIES = 144  # all miss one of a balancer's 16 branches with FALSE_END_RISK
DISCOVERY_S = 3.6  # Address Unreachable waits 3 s for neighbour discovery (RFC 4861)
LATE_SHARE = 0.1  # of probes into a prefix that seem unanswered draw one
REFILL_S = 1.0  # the tightest common limit gains a token in this time
DEALT_S = 5.0  # of replies for each vantage, at a last hop that limits each source
OPINIONS = 3  # vantages, the fewest that have a majority
MOST_OPINIONS = 32  # vantages, for a last hop or a block without any; a tenth may differ
WITNESS_PROBES = 8  # that one sends, as a rule, to find where its path ends
STOPS_IN_A_ROW = 8  # that are set aside for one prefix; few origins have more providers
HOST_TRIES = 8  # of which one would take the longer of two per-packet branches
USUAL_ENDS = loops.USUAL_ENDS
WAY_BACK_FLOWS = 4  # toward two addresses of one router, of which some enter it alike
WAYS_INTO_LOOP = 8  # further flows into one that reads in two ways, of which most would tell
TURN_FLOWS = 96  # of which one takes the same of 16 parallel links in two turns
OWN_HOPS = 2  # as a rule, lie on a vantage's way to everything
FRESH_S = 0.5  # a reply this recent came in while a probe that has just timed out was under way
MOST_FORESEEN = 8  # routers in a footprint; the budget keeps a reserve for rarer ones
LATE_BLOCKS = 0.1  # that no tree waits for; an origin with prefixes in them gets a second tree

# The sample

SAMPLE_SCALE, LARGEST_SAMPLE = 2, 1_500  # pairs: so many times the root of the targets, at most
# For each, in place of that root if it is less: all of a vantage's pairs load its first routers.
SAMPLE_VANTAGE, SAMPLE_TARGET = 5, 0.005
SAMPLE_TURNS, FEWEST_SAMPLED_AT_ONCE = 2, 64  # a pair takes 10 to 20 s, and must not be the tail
SAMPLE_WAVE = 8  # flows at once, which no bucket minds
MOST_SAMPLED_FLOWS = 64  # at one hop; enough for 11 branches
SAMPLED_HEAT = 0.5  # a router above this is left out where it is foreseen, and else asked once
SAMPLE_FROM = 0.5  # of the work; by then hot routers are known, and their pieces tied together

# Heat

HEAT_PRICE = 30  # a reply from the hottest router costs as much as this many from idle ones
CRAWLING_HEAT = 2.0  # only a learned limit makes a router hotter than the hottest
DEAR = 3  # the price from which a router is not asked only to learn whether a flow passed it
REPRICE_S = 0.5  # prices follow the whole round's load, so they move slowly
REPRICED_PER_S = 500  # routers that nobody has asked lately; a large round's prices move slowly

# Walks

DOUBT = 0.008  # about a path that is worth a probe at an idle router, in a block of average size
# Of a block, against one of average size. Beyond, walks would be full traces through the hubs.
LIGHTEST, HEAVIEST = 1 / 3, 8
DOUBTS = 10  # times that, above which a path is probed at any price
NOVELTY = 0.6  # the weight of the unseen, for each arc seen after a stretch
HUB_ARCS = 12  # beyond so many, the way into a router says all that can be learned in a round
HORIZON, CALM_HOPS = 14, 3  # that a forecast covers: at most, and past its last fork
FADE = 0.85  # for each hop, of what a reply says about a fork before it
LEAST_WEIGHT = 0.006  # of a candidate path
MOST_LIKELIER = 30  # a tree that has a rare router may also have another way to it
BEAM = 16  # candidates; a core router has about as many usual next hops
UNLIKELY = 0.03  # a lost reply, or a flow that leaves the way that its tree has
# By the hops from a fork to a reply: the chance that a way that nobody has seen ends there too.
CONVERGING = 0, 0.002, 0.02, 0.08, 0.12, 0.17
OFF_TREE = 0.35  # times that, where the reply is not yet in the tree and so at no funnel
# To choose precedents from. Among fewer the nearest are not near; a shard seldom spans more.
FEWEST_TREES, KEPT_TREES = 150, 1_024
PRECEDENTS, VOTERS = 32, 8  # of a tree, and the nearest of those that have passed a router
USUAL_VOTES = 3.0  # over the voters: the weight of where all trees go, against theirs
LIKENESS = 0.8  # the share of its turns that a tree has from its precedent, not by chance
FOOTPRINT = 6  # routers; the budget learns the rest
PAIRINGS = 3  # links from an interface, after which its router's speak for it
RECURRING_WITHIN, LOOP_TURNS = 6, 3  # hops until an address answers again; turns that make a loop
FIRST_WALKS, MOST_WALKS = 64, 4_000  # at once in a shard; more would only wait for its CPU
# Walks that each of a tree's first ones starts, and then each later one. Those that are under way
# together cannot spare one another's probes.
WALK_GROWTH, FIRST_INGRESSES, LATER_GROWTH = 3, 20, (1, 2)
PAIRS_AT_ONCE = 100_000  # of vantage and block, so that timeouts are hidden and trees fit in memory
SHARED_BY = 4  # vantages, from which on a step is written for the tree and not for each
# Vantages that share an inferred step, times the chance of another, over its price. Halving this
# doubles the paths that checks put right, but most further replies would come from the hubs.
CHECKED_FROM = 1.5
COMMON_SILENCE = 0.05  # of a tree's vantages, from which on a silence is always measured
SILENCE_TRIES = 8  # flows, of which one meets a silence that lies on one branch of three
STRAGGLERS = 0.1  # of a tree's walks, which membership and attaching do not wait for

# Searches

PASSING = 0.6  # of flows that are aimed at a router in mid-path
MOST_WAVES = 10  # of flows at one router; for 16 links of a rare one
MOST_NEXT_HOPS = 128  # of a router toward one prefix; few balance over even half as many
STEPS_BACK = 5  # from a reply off the tree; few branches are longer
IDENTITY_S = 1.5  # until the keeper has judged a new link

# Routing classes

FIRST_ENDS = 12  # of a block, among which one will be fit to trace a tree toward
NETWORK_BYTES = 6  # an operator numbers its routers from a /48
USUAL_TAIL = 4  # hops in the last network, where addresses do not tell
OWN_TREES = 2  # pass a router that serves only its own network

# Route changes

# Of a prefix, after its first trace. Each waits out an outage, and a round must end though routes
# never rest. What is still in doubt then is published as such.
REPAIRS = 3

# Warm rounds

ROTATION = 8  # rounds, in which each small identity of the budget is formed anew once
