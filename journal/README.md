# Journal

Each entry gives a problem, the options that were tried, and their figures at the time. [The manual](../docs/README.md) describes the product as it is.
[bugs/](bugs) has a report for each cause of a bug, named after its symptom.

## The budget

- [One calendar for each router](calendar.md)
- [Booking for the worst case](booking-rules.md)
- [Charging a probe to routers that it may not reach](charging.md)
- [The last overruns](bursts.md)
- [Waves at routers that are whole and known](waves.md)
- [Streams in place of pools and mark-ups](streams.md)
- [Two attempts to loosen the rules for what may be one router](sharing-turns.md)
- [Two alias relations](aliases.md)
- [Pieces that no vote merges](hosts.md)
- [Proving routers apart, in place of capping all that share a /48](positions.md)
- [An account for all that may lie in one place](vicinities.md)
- [Learning a limit only from drops](limits-from-drops.md)
- [Testing a limit by asking less](asking-less.md)
- [Where a tight router lies](placing-tight-routers.md)
- [Tight routers among fast ones](tight-routers-among-fast-ones.md)
- [Probes that rest on one guess](one-guess-one-trial.md)
- [Each router checks its own chances](each-routers-mark-up.md)
- [Rejected ideas](rejected/budget.md)

## Last hops

- [The census: last hops for one reply each](census.md)
- [The census without a chain of steps](census-without-a-chain.md)
- [The census as arrays, for one reply a prefix](census-as-arrays.md)
- [One reading of a trace's end, and what it rests on](ends.md)
- [The builder has the last word on ends](the-last-word-on-ends.md)
- [Loops are read once, and in waves](loops-in-waves.md)
- [What the census spends, and its longest waits](what-the-census-spends.md)
- [Rejected ideas](rejected/last-hops.md)

## Paths and links

- [What to probe](planner.md)
- [Figures of the first planner](first-planner-figures.md)
- [A planner of stretches, trees and one price](stop-sets.md)
- [Trees that foretell one another](precedents.md)
- [Right paths and right last hops](paths.md)
- [Listing every branch](branches.md)
- [One membership step](membership.md)
- [Why a routing class was missed](sorting-tests.md)
- [Finding the last per cent of links](links.md)
- [Hubs that hide their ingress](brackets.md)
- [Publishing only the links that the packets prove](proving-links.md)
- [Sparing the hubs](sparing-hubs.md)
- [Silent hops that are not there](silent-hops.md)
- [A silence stands where the vantage's own results place it](placing-silences.md)
- [Optional work gets an allowance](allowances.md)
- [One test for every link that a path borrows](borrowed-links.md)
- [Why walks load the hubs](walks-at-hubs.md)
- [What each of the planner's small steps buys](steps-switched-off.md)
- [Rejected ideas](rejected/paths-and-links.md)

## Warm rounds and changes

- [What a warm round may keep](warm-rounds.md)
- [Results have a time](results-have-a-time.md)
- [The last map as a forecast](last-map-as-forecast.md)
- [The census and classes from the last map, and the census's tail](warm-census.md)
- [Repair in place of passes](repair.md)
- [Finite credit, and repairs that reuse the graph](credit.md)
- [A network that changes while it runs, and its audit](churn.md)
- [Finding and naming changes between rounds](monitoring.md)
- [Where events are numbered and kept](events.md)
- [Answering a live trace into silence](provisional-ends.md)
- [Rejected ideas](rejected/warm-rounds.md)

## Time and scale

- [The baseline](baseline.md)
- [The planner's critical path](critical-path.md)
- [The last steps of a round](closing-a-round.md)
- [CPU for each probe](cpu.md)
- [What the fleet costs besides planning](what-the-fleet-costs.md)
- [Where a full-size round's time goes](where-the-time-goes.md)
- [The new layout](layout.md)
- [The profile `internet`](the-internet-profile.md)
- [What 600 agents cost, and what broke at that size](scale.md)
- [Dividing the targets among shards](division-among-shards.md)
- [Full-size rounds with streams and columns](full-size-with-columns.md)
- [The first full-size round after the fixes](first-full-size-round-after-the-fixes.md)
- [Progress, the expected end, and dry runs](expected-end.md)
- [From the last probe to the map](publishing.md)
- [A builder that does not hold the results](streaming-builder.md)
- [A cold and a warm round at full size](a-full-size-pair.md)
- [Workers on separate machines](workers-on-separate-machines.md)
- [Three times the job](three-times-the-job.md)
- [Rejected ideas](rejected/time-and-scale.md)

## The fleet

- [Running planners as processes](coordinator.md)
- [Owning a role without leases in the store](tenures.md)
- [What a shard's successor takes over](takeover.md)
- [Taking over a shard quickly, and without repeating its work](failover.md)
- [A successor replays saved results](replaying-saved-results.md)
- [The result store](result-store.md)
- [The set of replicas is stored](the-set-of-replicas.md)
- [Keeping an etcd member from voting on an old or empty disk](etcd-old-disks.md)
- [Keeping the fleet's inputs once](inputs-once.md)
- [Calls between processes](calls.md)
- [One line for each agent](relays.md)
- [Sending on another machine's clock](agent-timing.md)
- [Late agents](late-agents.md)
- [Agents keep the blocklist, and maps have ids](agents-keep-the-blocklist.md)
- [The operator's word, in place of guessing](the-operators-word.md)
- [Credentials for readers](readers-credentials.md)
- [Machines that only plan](workers.md)
- [A second keeper](second-keeper.md)
- [Upkeep without a stop](upkeep-without-a-stop.md)
- [Rejected ideas](rejected/fleet.md)

## Maps and questions

- [Reading users' files](reading-inputs.md)
- [Reading paths from a map](map-index.md)
- [One engine for all of a map's paths](path-engine.md)
- [A map's estimate of its own accuracy](self-estimate.md)
- [Telling change from balancer noise](diff.md)
- [Comparing all of a pair's branches, and finding the cause](diff-by-branches.md)
- [What a drain touches](drains.md)
- [Links' delays](link-delays.md)
- [Routers' ASes, and AS paths](router-ases.md)
- [The HTTP API](http-api.md)
- [Rejected ideas](rejected/maps-and-questions.md)

## Testing and comparing

- [The emulator](emulator.md)
- [The simulator](simulator.md)
- [Networks drawn by hand](drawn-networks.md)
- [Testing the promises from outside](fault-testing.md)
- [An independent check of the promises](independent-check.md)
- [The fleet on separate machines](separate-machines.md)
- [A round on real processes with wide-area delays](round-over-a-wide-area.md)
- [A second reading of the changed tests](second-reading-of-changed-tests.md)
- [Where the suite's time goes](test-time.md)
- [How to compare with tools that have no budgets](baselines.md)
- [Against other tools](comparison.md)
- [Figures of the parts](figures-of-the-parts.md)
