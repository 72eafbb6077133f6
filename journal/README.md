# Journal

Each entry gives a problem, the options that were tried, and their figures at the time. [The manual](../docs/README.md) describes the product as it is.
[bugs/](bugs) has a report for each cause of a bug, named after its symptom. **The open bugs** are in the [known issues](../docs/known-issues.md), which link to their reports.

## The budget

- [Showing each router's load](budget/routers-loads.md)
- [Attempts on the overruns that stay open](budget/last-attempts-on-overruns.md)
- [The highest peaks after the budget's fixes](budget/highest-peaks.md)
- [One calendar for each router](budget/calendar.md)
- [Booking for the worst case](budget/booking-rules.md)
- [Charging a probe to routers that it may not reach](budget/charging.md)
- [The last overruns](budget/bursts.md)
- [Waves at routers that are whole and known](budget/waves.md)
- [Streams in place of pools and mark-ups](budget/streams.md)
- [Two attempts to loosen the rules for what may be one router](budget/sharing-turns.md)
- [Two alias relations](budget/aliases.md)
- [Pieces that no vote merges](budget/hosts.md)
- [Proving routers apart, in place of capping all that share a /48](budget/positions.md)
- [An account for all that may lie in one place](budget/vicinities.md)
- [Learning a limit only from drops](budget/limits-from-drops.md)
- [Testing a limit by asking less](budget/asking-less.md)
- [A limit stands only if misses follow the rate](budget/misses-must-follow-the-rate.md)
- [Where a tight router lies](budget/placing-tight-routers.md)
- [Tight routers among fast ones](budget/tight-routers-among-fast-ones.md)
- [Probes that rest on one guess](budget/one-guess-one-trial.md)
- [Each router checks its own chances](budget/each-routers-mark-up.md)
- [What held routers below their share](budget/filling-the-share.md)
- [What a dirty round waits for](budget/what-a-dirty-round-waits-for.md)
- [What a probe costs in time](budget/what-a-probe-costs-in-time.md)
- [Rejected ideas](rejected/budget.md)

## Last hops

- [The census: last hops for one reply each](last-hops/census.md)
- [The census without a chain of steps](last-hops/census-without-a-chain.md)
- [The census as arrays, for one reply a prefix](last-hops/census-as-arrays.md)
- [One reading of a trace's end, and what it rests on](last-hops/ends.md)
- [The builder has the last word on ends](last-hops/the-last-word-on-ends.md)
- [Loops are read once, and in waves](last-hops/loops-in-waves.md)
- [Evidence that a router's prefixes share](last-hops/pooling-by-router.md)
- [The census's waits in a small round](last-hops/waits-in-a-small-round.md)
- [What the census spends, and its longest waits](last-hops/what-the-census-spends.md)
- [Where the census's probes go, and what can be spared](last-hops/counting-the-census.md)
- [Rejected ideas](rejected/last-hops.md)

## Paths and links

- [Asking a link whether it works](paths/asking-links.md)
- [What to probe](paths/planner.md)
- [Figures of the first planner](paths/first-planner-figures.md)
- [A planner of stretches, trees and one price](paths/stop-sets.md)
- [Trees that foretell one another](paths/precedents.md)
- [Right paths and right last hops](paths/paths.md)
- [Listing every branch](paths/branches.md)
- [One membership step](paths/membership.md)
- [Why a routing class was missed](paths/sorting-tests.md)
- [Finding the last per cent of links](paths/links.md)
- [Hubs that hide their ingress](paths/brackets.md)
- [Publishing only the links that the packets prove](paths/proving-links.md)
- [Sparing the hubs](paths/sparing-hubs.md)
- [Searching each stretch once](paths/searching-stretches.md)
- [Silent hops that are not there](paths/silent-hops.md)
- [A silence stands where the vantage's own results place it](paths/placing-silences.md)
- [Optional work gets an allowance](paths/allowances.md)
- [A router's credit follows its links](paths/router-credit.md)
- [Which inferred steps are worth a check](paths/checking-steps.md)
- [An address for each walk](paths/walks-addresses.md)
- [A tree does not wait for its slowest vantage](paths/late-walks.md)
- [One test for every link that a path borrows](paths/borrowed-links.md)
- [Why walks load the hubs](paths/walks-at-hubs.md)
- [What each of the planner's small steps buys](paths/steps-switched-off.md)
- [Rejected ideas](rejected/paths-and-links.md)

## Warm rounds and changes

- [What a warm round may keep](changes/warm-rounds.md)
- [Results have a time](changes/results-have-a-time.md)
- [The last map as a forecast](changes/last-map-as-forecast.md)
- [The census and classes from the last map, and the census's tail](changes/warm-census.md)
- [Repair in place of passes](changes/repair.md)
- [Finite credit, and repairs that reuse the graph](changes/credit.md)
- [A network that changes while it runs, and its audit](changes/churn.md)
- [Finding and naming changes between rounds](changes/monitoring.md)
- [Where events are numbered and kept](changes/events.md)
- [Answering a live trace into silence](changes/provisional-ends.md)
- [Telling loss from a limit on replies](changes/loss.md)
- [Names, slow links and planned work](changes/maintenance.md)
- [Side maps](changes/side-maps.md)
- [Rejected ideas](rejected/warm-rounds.md)

## Time and scale

- [Rounds of earlier releases](speed/earlier-rounds.md)
- [What the first fixes after 0.4.0 cost](speed/cost-of-the-first-fixes.md)
- [The baseline](speed/baseline.md)
- [The planner's critical path](speed/critical-path.md)
- [The last steps of a round](speed/closing-a-round.md)
- [Membership, proofs and rechecks: gathering the same evidence once](speed/gathering-evidence-once.md)
- [CPU for each probe](speed/cpu.md)
- [What the fleet costs besides planning](speed/what-the-fleet-costs.md)
- [What an agent's wake-up costs](speed/wake-ups.md)
- [A shard's work that did not follow its probes](speed/what-a-shard-waits-on.md)
- [A full-size shard, profiled in mid-round](speed/waiting-for-memory.md)
- [Passes that grow with the round](speed/passes-that-grow.md)
- [The first full-size round that passed every gate](speed/the-first-full-size-pass.md)
- [A cold and a warm full-size round](speed/a-full-size-pair.md)
- [A core for every shard, and a warm round while machines fail](speed/a-core-for-every-shard.md)
- [Where a full-size round's time goes](speed/where-the-time-goes.md)
- [The new layout](speed/layout.md)
- [The profile `internet`](speed/the-internet-profile.md)
- [What 600 agents cost, and what broke at that size](speed/scale.md)
- [Dividing the targets among shards](speed/division-among-shards.md)
- [Full-size rounds with streams and columns](speed/full-size-with-columns.md)
- [The first full-size round after the fixes](speed/first-full-size-round-after-the-fixes.md)
- [Progress, the expected end, and dry runs](speed/expected-end.md)
- [From the last probe to the map](speed/publishing.md)
- [A builder that does not hold the results](speed/streaming-builder.md)
- [A cold and a warm round at full size](speed/a-full-size-pair.md)
- [Workers on separate machines](speed/workers-on-separate-machines.md)
- [Three times the job](speed/three-times-the-job.md)
- [Fewer probes: 96 small rounds against the release](speed/fewer-probes-panel.md)
- [A second panel: 78 small rounds against the release](speed/second-panel.md)
- [A third panel: two medium rounds and 64 small ones](speed/third-panel.md)
- [Rejected ideas](rejected/time-and-scale.md)

## The fleet

- [Stops that remain, and those that were run again](fleet/what-still-stops-a-fleet.md)
- [Generations and homes](fleet/generations-and-homes.md)
- [Running planners as processes](fleet/coordinator.md)
- [Owning a role without leases in the store](fleet/tenures.md)
- [What a shard's successor takes over](fleet/takeover.md)
- [Taking over a shard quickly, and without repeating its work](fleet/failover.md)
- [A successor replays saved results](fleet/replaying-saved-results.md)
- [The result store](fleet/result-store.md)
- [The set of replicas is stored](fleet/the-set-of-replicas.md)
- [Keeping an etcd member from voting on an old or empty disk](fleet/etcd-old-disks.md)
- [Keeping the fleet's inputs once](fleet/inputs-once.md)
- [Calls between processes](fleet/calls.md)
- [One line for each agent](fleet/relays.md)
- [Sending on another machine's clock](fleet/agent-timing.md)
- [Late agents](fleet/late-agents.md)
- [Agents keep the blocklist, and maps have ids](fleet/agents-keep-the-blocklist.md)
- [The operator's word, in place of guessing](fleet/the-operators-word.md)
- [Credentials for readers](fleet/readers-credentials.md)
- [Machines that only plan](fleet/workers.md)
- [A second keeper](fleet/second-keeper.md)
- [Losing a machine](fleet/losing-a-machine.md)
- [What a replica's disk must hold](fleet/disks.md)
- [Upkeep without a stop](fleet/upkeep-without-a-stop.md)
- [Rejected ideas](rejected/fleet.md)

## Maps and questions

- [Reading users' files](maps/reading-inputs.md)
- [Reading paths from a map](maps/map-index.md)
- [One engine for all of a map's paths](maps/path-engine.md)
- [A map's estimate of its own accuracy](maps/self-estimate.md)
- [Telling change from balancer noise](maps/diff.md)
- [Comparing all of a pair's branches, and finding the cause](maps/diff-by-branches.md)
- [What a drain touches](maps/drains.md)
- [Links' delays](maps/link-delays.md)
- [Routers' ASes, and AS paths](maps/router-ases.md)
- [The HTTP API](maps/http-api.md)
- [Rejected ideas](rejected/maps-and-questions.md)

## Testing and comparing

- [A panel of tiny networks](testing/panel-of-tiny-networks.md)
- [The emulator](testing/emulator.md)
- [The simulator](testing/simulator.md)
- [Networks drawn by hand](testing/drawn-networks.md)
- [Testing the promises from outside](testing/fault-testing.md)
- [An independent check of the promises](testing/independent-check.md)
- [The fleet on separate machines](testing/separate-machines.md)
- [Upgrading a running fleet](testing/upgrading-a-running-fleet.md)
- [A round on real processes with wide-area delays](testing/round-over-a-wide-area.md)
- [A second reading of the changed tests](testing/second-reading-of-changed-tests.md)
- [Where the suite's time goes](testing/test-time.md)
- [How to compare with tools that have no budgets](testing/baselines.md)
- [Against other tools](testing/comparison.md)
- [Figures of the parts](testing/figures-of-the-parts.md)
