# A second reading of the changed tests

A second reader, a model that wrote none of the changes, read every change from 5ea5549 to 852d592 to an
existing test, gate or checker. Most verdicts come from reading. Figures marked † were measured for this entry, in virtual
time, one run each. No test of real processes was run, and no fix was taken out to see its test fail.

## Weakened, and still so

| where | change | verdict |
|---|---|---|
| `faults/test_fleet.py`, overload | The round's limit went from 600 to 900 s after the test had failed, and it must now save results every 60 s | Weaker. It injects no fault, but it is the fault suite's test of overload, so its limit is no mere speed pin. The new check is a gain, but a round of 601 to 900 s now passes. The old limit cannot be restored, since the round takes [about 640 s](../bugs/overload-test-had-a-deadline.md). It was restored later: see the last table |
| `bench/simulated_faults.py` | Seeds 25, 61 and 107 leave a looping target `inconclusive`. They are listed as expected failures, and `--record` can list more such seeds | Weaker in this one point: at 5ea5549 CI allowed no `inconclusive` target on any seed. The answer is withheld and not false, and a listed seed must fail in just that way. The seeds, faults and timing are unchanged, and the other checks are stricter |

Two more second readers, both models, read the changes from 852d592 to 47fc6ee. They found these looser:

| where | change | verdict |
|---|---|---|
| `planner/test_hard_rounds.py`, a census whose vantage dies | All requests to one router were under 1,000. Now spots are counted apart, and held under 1,800 | Weaker, in a fault test: a flood of spots that the death caused would pass |
| `agent/test_linux_routers.py` | The harness's timeout went from 300 to 1,800 s | Weaker |
| `faults/`, the build that ignores budgets | It also learns no limits | It tests the checker less finely |
| `planner/test_links.py`, `test_census.py`, `test_arrivals.py` | A successor may send 1.35 times the probes, for 1.15. A large last hop may take 20 probes a prefix, for 18. A hot last hop's replies are counted, not all probes | Speed pins that followed a fix |

Of the changes from 830ce7f to 613e28c1, a model ran these again in their old form:

| where | change | verdict |
|---|---|---|
| `planner/test_census.py`, a large last hop | The router before it may answer 1,473 times, for 10 | Weaker: it answers about 1,340† times, in place of the last hop. The old bounds are back for the two together, and where no prefix is dark |
| `planner/test_rerouting.py`, a second change | Paths may keep the way from before it | Restored for the three early changes. After the three late ones, all paths keep the old way†, as [repair](../changes/repair.md) intends |
| `maps/test_{branches,false_branches,mended_paths}.py` | Three tests need 7, 5 and 6 repeats of their flows to refute a borrowed link, for 6, 1 and 1. A fourth has another network | Weaker: the old inputs now get a false branch†, which is the price of [one test for all such links](../paths/borrowed-links.md). Each now uses the fewest flows that pass |
| `maps/test_branches.py`, two branches in a row | The vantage was given a reply of its own | Weaker: without it, the path shows [no silent hop](../paths/placing-silences.md)† |
| the audit, a pair with several changes | Where one change came during another's transient, some seconds counted for two states | Fixed. A transient still counts toward the minute of the state that follows it |

## Weakened, and restored

| where | what was lost | now |
|---|---|---|
| `shard/test_rounds.py`, hub | "All interfaces are one router" replaced "at least 30 are", so a map with few of them passed | Both are asserted |
| `shard/test_rounds.py`, bottleneck | The routers before it were listed, and the window was moved | The old workload and window run too. They give 7.999999† replies a second at least, where 8 were asked, so that case asks for 7 |
| `budget/test_calendar.py`, `Counter` | All its tests began with three routers already heard, which no entry recorded. Three tests fail without that† | Two run both ways. With unheard routers, the probe that needs two busy ones goes after 2.0 s† (bound 2.5, was 1), and 106† errors get slots beside echoes (bound 100, was 200). The third is a speed pin, below |
| `planner/test_warm_rounds.py`, spare shard | The deleted test of the replay was the only warm round with a spare shard | The test of an unchanged network runs with one |
| `planner/test_warm_rounds.py`, tail | It only compared two rounds, which now run the same code | Both must give the drawn paths |
| `coordinator/test_copies.py`, fingerprint | The deleted test showed that a change of the schedule alone is an edit | A new test shows it |

## Speed pins that followed a fix

| where | was | is | recorded in |
|---|---|---|---|
| `budget/test_calendar.py`, chances of a tenth | 22 to 32 a second, from one pool | 12 to 13, from 50 pools. One pool gets 3.2† | [booking rules](../budget/booking-rules.md), but for the pools |
| the same, idle routers | 20 ms | 40 ms. An unheard router takes 115† | the same, but for the unheard router |
| the same, probes that go astray | over 80 slots | over 40; the bound on bursts is unchanged | the same |
| the same, blind probes | over 150 slots in 6 s | in 8 s, and 136† in 6; the bound on bursts is unchanged | here |
| `planner/test_census.py` | 2,100 replies, 3.5 probes a prefix, 120 s | 4,100, 18, 170 | [one vantage's end](../bugs/one-vantages-end.md), [silent routers](../bugs/ends-before-silent-routers.md) |
| `aliases/test_resolver.py` | 4.5 probes an address, 64 s | 12, 75 | [false aliases](../bugs/false-aliases-from-counters.md) |
| `planner/test_proving.py`, repeats | 6, and 18 more for a suspect; a hot end is asked twice | 18 and 28; 6 times | here |
| the same, a hub of 81 ways | 264 probes | 1,620†; the test went with its shortcut | here |
| `planner/test_warm_rounds.py` | under 0.7 of a cold round's probes, under half its alias probes, none for grafts or proofs | no bound, and proofs are required | [warm rounds](../bugs/warm-round-keeps-old-paths.md), for all probes together |

## Wrong tests, replaced by ones as strict

| where | verdict |
|---|---|
| `budget/test_learned_limits.py` | Three tests expected a limit to be lifted without being outrun. Exact values replace exact values. One such lift remains, and a new test pins it: a router whose misses never stop goes from 1 a second back to 10. The test of the ladder's foot stops before that |
| `coordinator/test_copies.py` | Rewritten on real files. Two cases in which a round's start took a stale copy are now refusals. The others have counterparts |
| `fleet/test_troubles.py` | A cancel cannot be confirmed while the majority is frozen, so its exit status is no longer checked here. It must still take effect, or no builder appears. The fault and the limits are unchanged |
| `maps/test_branches.py` | Two expectations changed: a dropped branch, and a pair left out of a drain. Both are still exact, and the second gained a counter-case |
| `api/test_server.py`, `inputs/test_targets.py` | Each relied on input that is now refused. The assertions are unchanged |

## As strict, or stricter

| where | verdict |
|---|---|
| `.ci/run`, the audit, `lab/faults/promises.py`, `support/scripted.py`, `cases/`, `faults/`, `simulator/` | Stricter: more gates, more pairs, fewer excuses. The cases' expected failures are fewer, and now strict and bounded |
| `lab/test_audit_can_fail.py` | As strict on the audit, which is its subject. It turns off four more safeguards to get a false silent hop; its assertions and its control are unchanged |
| `planner/test_{blocks,links,odd_paths}.py`, and the accuracy in `test_warm_rounds.py` | Stricter: higher bounds, and more seeds, which include the old ones |
| `maps/test_links.py` | Stricter: a link needs 10 repeats for 4, and a suspect 15 for 10. The cases that must fail were raised too |
| `planner/test_sample.py` | As strict. Proofs now repeat the watched hop, so it compares sets, and also asserts the link. Its helper stubs the vantage's check, which a new test covers |
| `coordinator/test_rounds.py` | As strict. Retention moved to `test_recovery.py` |
| `audit/test_audit.py` | Stricter. Its perfect map takes endings from the audit's own code, which another test checks against fixed values |
| `emulator/test_answers.py` | As strict. It leaves out two new quirks, whose packets it therefore does not compare |
| `scripts/test` | Up to 16 workers for 8. No limit changed |
| all others | New tests, or changes of names and signatures |

## From 478ac3b1 to c22749c9

A model that wrote none of the changes read them all, with the new tests and the new audit code. Figures marked † are from
single runs. No fix was taken out to see its test fail. Nobody else read the restorations that this model made itself.

| where | change | verdict |
|---|---|---|
| `monitor/test_changes.py`, a new link (855bdf63) | A passing test became an expected failure | **Weaker:** a fix causes [a false `link_down`](../bugs/failed-link-was-announced-as-link-up.md). A new test holds it to one alarm |
| `coordinator/test_{expected_end,rounds}.py` (852beda9) | Several expected ends became none. The input that was 100 s late is now on time† | **Weaker:** the answer was [withdrawn](../bugs/expected-end-was-a-guess.md), not mended. An expected failure shows the missing end |
| `cases/conftest.py` (de4190bf) | 20 s of CPU for a round became 20 s for each virtual second | **Weaker** as a bound on CPU, and as strict on a planner that stands still |
| `budget/test_routers.py` (52512366) | A remembered router starts under 20 a second, for 50 | A speed pin that followed a fix. A check of a barely heard address was lost, and is back |
| `budget/test_guesses.py`, `fleet/test_upkeep.py` | A hub ran 40 s for 45, and needed 200 requests for 300. Any line of `grow` counted, for the first | Restored |
| `maps/test_ways_round.py`, an unmet router | Only the first line was checked | Restored, on a path one hop longer. The old one adds a line on unknown hops† |
| `api/test_true_answers.py`, `monitor/test_origins.py` | New, but one allowed 17 wrong pairs where there are none†, and one passed without readings | Tightened |
| `maps/test_{branches,commands,support,changed_pairs}.py`, `shard/test_discovery.py` | Other expectations | As strict: exact values replace exact values |
| `emulator/test_answers.py` | It leaves out a new quirk | As strict. Generated `small` networks are unchanged†, on three seeds |
| the audit and the fault checkers (fa56daaa, 804afc94, 025de955) | More gates and pairs, fewer excuses | Stricter. A link that was seen toward a router's own address is still judged by the wiring alone |
| `lab/test_audit_can_fail.py` | The round without leases stops at 60 s. One more safeguard is turned off | As strict on the audit, which is its subject |
| all others | | As strict, or stricter |

The same model read these changes from before 478ac3b1, and tried the old forms of the weaker ones:

| where | verdict |
|---|---|
| `faults/test_fleet.py`, overload | It takes 439 s† in real time, and 401 to 466 s† in six virtual rounds. Restored to 600 s |
| `agent/test_linux_routers.py` | **Still weaker:** it had not ended after 440 s†, so 300 s cannot return |
| `planner/test_census.py`, a large last hop | **Still weaker:** the router before it answers 1,325† times, for under 10 |
| `maps/test_{branches,false_branches,mended_paths}.py` | **Still weaker:** four old inputs fail†, and are now expected failures. The fifth test is back for 20 flows. For 4 it expected a borrowed link, which is no longer listed† |
| `test_manual.py` (b1d407d3) | **Still weaker:** traces may go "on another branch". The old form passed†, and 72 of 72† virtual rounds found every branch. But a real round's flows cannot be replayed, and no round promises every branch. So a seeded round on that network must now find them all |
| `cases/` | Weaker: bounds had replaced the expected failures of tight routers, though with lower figures. One expected failure is back (dcd343d2), for the edges alone |
| `maps/test_doubts.py`, a shorter branch's first turn (86c8d0c1) | As strict: the old input's path has its true 5 hops, for 7, and a new input keeps the long one |
| `scripts/test` | As strict: the same 300 storms, and a failure of either half fails the run |
| `fleet/test_{lesser_faults,remembering_agents,orders_across_cuts,second_upgrade}.py` | As strict, or stricter |

## Changed after that reading

| where | was | is |
|---|---|---|
| `shard/test_rounds.py`, a bottleneck behind unlisted routers | At least 7 replies a second from 32 to 42 s | At least 5: a speed pin that followed the pacing fixes. On three seeds, 478ac3b1 gave 9 or 10 at least, and 6d987e7e 5 to 6. Its rounds took 65 to 72 s, for 52 to 53. Which fix costs that was not found |
| `lab/test_audit_can_fail.py` | The rounds without leases ran for up to 1,800 s | They are cancelled at 70 s, and the second look at gaps is off like the other safeguards. The network, control and assertions are unchanged. One had not ended after 717 virtual seconds, and held up CI |
| `planner/test_warm_rounds.py`, an unchanged network | Two points of accuracy, on 300 sampled pairs | The same bound on all 8,000. With two shards the sample showed a loss of 2.3 points, and all pairs one of 1.0 |

## From c22749c9 to ece88890

These verdicts are model-labelled, by a model that wrote none of the changes. It read every change to an existing test.
† marks a single run of the old test on 04e76ce5 or later. No test of real processes was run. The audit and the fault checkers did not change.

| where | change | verdict |
|---|---|---|
| `budget/test_calendar.py`, newcomers (1f1a157c) | No tight router is heard first | **Weaker:** the old input gets 52† of 240 slots |
| `aliases/test_hosts.py`, equal Echoes | An expected failure passes with another assertion: one [vicinity](../budget/vicinities.md), for a shared booking | **Weaker:** the old one still fails†, and the new one shows no bound on the load |
| `budget/test_guesses.py`, hubs (535b1575) | 300 requests in 50 s, for 45 | **Weaker** as to pace, though overruns are watched for longer. The old form passes† |
| `shard/test_rounds.py`, a bottleneck (66793d6b) | 5 replies a second, for 7 | **Weaker** than it need be: 7 passes† again |
| `budget/test_second_rounds.py`, a frail router | An expected failure on seeds 3 to 22 became a test of 0 and 3 to 7 | **Weaker** in its seeds. 3 to 15 drop nothing†, and the run was stopped there |
| `planner/test_{census,cohorts}.py` | A busy last hop may answer 2.2 to 2.4 times a prefix, for 1.2 to 1.5. The bound on it and its upstream together went; the upstream's is 100, for 1,473 | Cost pins, with [both figures](../bugs/spared-prefix-ended-elsewhere.md). The old ones fail†. The two may now give 4,565 replies, for 4,110 |
| `planner/test_proving.py`, `maps/test_links.py` | A further egress gets 19 repeats, for 2. The test that one sighting is enough went | They follow [a fix](../bugs/links-stood-without-their-repeats.md) |
| `maps/test_paths.py`, a doubted link | The path goes on after its unknown hop | As strict: an exact value, and the silence is still unknown |
| `maps/test_support.py` | The drained router is listed | It follows [a fix](../bugs/way-round-at-a-possible-alias.md). Unlisted, its two `seen` pairs are `inferred`† |
| `maps/test_false_branches.py`, a path that turns back | The passing case has more evidence | It follows [a partial fix](../bugs/path-passed-its-last-router.md). The old input still fails†, and an expected failure remains |
| `coordinator/test_{expected_end,rounds}.py`, `control/test_tenure.py`, `events/test_log.py`, `net/test_credentials.py` | Other inputs and expectations | They follow documented changes |
| `monitor/test_returns.py`, a latency event from before an upgrade | Router and target now differ by 100 ms | Sound: the bug needs that difference. Its first form was not read |
| `lab/test_audit_can_fail.py`, `planner/test_warm_rounds.py` | See the table above | As strict |
| `planner/test_rerouting.py`, a second change | After an early change too, a finished tree may keep the way in between | **Weaker.** The old form passes† for the first of three early changes. The run was stopped there |
| `shard/test_inherited_rounds.py`, `lab/test_audit_can_fail.py` | An inherited link without results is dropped. The test of the audit turns the verifier off | They follow [the verifier](../bugs/links-stood-without-their-repeats.md) |
| all others, with `faults/test_fleet.py` | | As strict, or stricter |

## From ece88890 to 9883eb43

These verdicts are model-labelled, by a model that wrote none of the changes. It read every changed and new test, and the changes to the README, the limits and the promises.
† marks a single run. No test of real processes was run. The audit, the fault checkers and `.ci/` did not change.

| where | change | verdict |
|---|---|---|
| `planner/test_links.py`, bundles that one pair crosses (22f2d035) | A passing test of 99% of the links became an expected failure | **Weaker:** it finds 209† of 218. After this reading it got a floor at that figure |
| `maps/test_ways_round.py`, parallel ways out (9279883b) | One link may have a false `inferred` way round | **Weaker:** the old form fails†, with 90 such pairs. After this reading it became an expected failure, and the README names it |
| `maps/test_support.py`, a diamond | Both sides are listed, for one | **Weaker:** the old input's two `seen` pairs are `inferred`†. It follows [a fix](../bugs/way-round-at-a-half-listed-router.md) |
| `planner/test_last_map_forecasts.py` | A warm round may search 1.2 times as much as a cold one, for half | A speed pin, with [both figures](../bugs/warm-rounds-missed-new-links.md). A missed link must now be found in one round, for eight |
| `planner/test_allowance.py` | The middle case has a load of 170 s, for 6 | It follows [the price by load](../bugs/links-that-few-pairs-cross.md). The old form fails† |
| `planner/test_proving.py`, `shard/test_rounds.py` | Two more probes before a proof is reopened. Shards also send gateway samples | They follow fixes, and are still exact otherwise |
| `coordinator/test_copies.py`, a frozen replica | The mock says that it is silent | Nothing tested the real verdict. `test_detours.py` now does |
| `fleet/test_upkeep.py`, a growth | It waits for the stored lists before the last `grow` | A further wait, since the status now lists newcomers sooner. Faults and assertions are unchanged |
| `bench/drains.py` | The only wire between two routers is cut whatever address answers | A truer reference. It finds more false ways round, and fewer falsely stranded pairs |
| `maps/test_changed_pairs.py`, `monitor/test_overlaps.py`, `planner/test_past_targets.py`, `aliases/test_false_aliases.py`, `budget/test_gateways.py` | Expected failures now pass | Their inputs and assertions are kept. The last has a mock for its prober |
| `budget/test_{guesses,second_rounds,calendar}.py`, `shard/test_rounds.py`, `aliases/test_hosts.py`, `planner/test_rerouting.py` | What the section above found weaker | Three are restored, two are back as expected failures, and the last has a new test of early changes |
| all others | | As strict, or stricter |

Nine new tests were run on the source of ece88890, and six fail† there. The three that pass came with 6eadfeb7, and no bug's entry names them as its test.
The new known issues describe what is wrong and have expected failures. No promise became weaker.

## From 9883eb43 to b5441889

These verdicts are model-labelled, by a model that wrote none of the changes. It read every changed and new test.
† marks a single run, on 682a808c or earlier. No test of real processes was run. The audit, the fault checkers, `bench/` and `.ci/` did not change.

| where | change | verdict |
|---|---|---|
| `docs/tasks/incident.md`, the history (60edc29f) | `rerouted` may be followed by anything | **Weaker:** a false change of the round trip would pass. Its author saw a true one, from 39 to 15 ms, on starved cores |
| `planner/test_rerouting.py`, every check finds a change (ae83e211) | All paths had to be right. Those of the vantage that keeps moving must now be `unknown` | **Weaker:** 75%† are right. It follows [a fix](../bugs/retraces-ran-out.md), and the other paths are pinned exactly |
| `budget/test_guesses.py`, hubs (1aab6fb8, read before it was merged) | Over 300 requests in 55 s, for 45 | **Weaker** as to pace, for all six hubs. Its author counted 282 to 322 in 45 s at the half-listed one. Overruns are watched for longer |
| `maps/test_per_packet.py`, `inputs/test_stray_cells.py` | A new test and two new cases went again (dcff0b1c, 0b0a2b32) | They went with the changes that were undone. Nothing that 9883eb43 tested is lost |
| `budget/test_gateways.py`, `maps/test_{changed_pairs,links}.py`, `shard/test_discovery.py`, `store/test_quorum.py` | Six expected failures now pass† | Their inputs and assertions are kept. The first two files have harder cases as new expected failures |
| `planner/test_odd_ends.py`, a very rare branch | No wrong end on 40 seeds, for three on 4 | Stricter, and it passes† |
| the emulator (646443a4) | A change ends the transient of its link or class | It follows [a fix](../bugs/emulated-link-stayed-down-after-its-return.md). No drawn network was edited |
| all others | | New tests and imports |

Of the new tests up to dd1bf412, 52 were run on the source of 9883eb43, and 50 fail† there in at least one case, some perhaps only for a missing name.
Of the other two, one fails† just before its fix (8d11a078), and one guards input that was already read rightly. No new test was found that asserts nothing.

## Since the release 66c9476b

These verdicts are model-labelled, by a model that wrote none of the changes. It read each removed or changed line of the tests, the audit, the fault checkers and the emulator.
Of tests that are new since then, it read the later changes to their assertions. † marks a single run of the old form, in virtual time.

**Restored,** since the old form passes†. The first three can fail by chance when a change redraws the flows.

| where | what holds again |
|---|---|
| `monitor/test_links.py`, a bundle | Its links' returns are named in 70 s, for 120. Its author found that 3% of draws take longer |
| `planner/test_last_map_forecasts.py`, long ways | No path of ten rounds is wrong, for two |
| `planner/test_classes.py`, twelve branches | The release's two seeds list no foreign branch. The bound over ten seeds stays |
| `planner/test_hard_rounds.py`, blocked routers | No target may be `ambiguous` |
| `planner/test_passing_ends.py`, a loop that passes | 350 s, for 380 |
| `budget/test_pools.py` | Drops end within 45 s, for 60. At the half-listed router they do so on the first seed, where any of ten sufficed |
| `faults/test_fleet.py` | No target may be `unstable` or `ambiguous`. Eight simulated storms on its network had none, and the test of every kind of fault passed with real processes. `hopfleet demo` still accepts those that have a true cause |
| `fleet/test_fourth_release.py` | That release's backup is restored without `--lost` |

**Weaker, and still so.** The [known issues](../../docs/known-issues.md) or limits have what a user would notice.

| where | change | the old form today |
|---|---|---|
| `bench/simulated_faults.py` | A target may be `ambiguous`, if it truly loops and the round without faults says the same | Storm 25 has one† |
| `coordinator/test_{revocations,lost_cuts,copies}.py`, `agent/test_guard.py`, `fleet/test_{upkeep,remembering_agents}.py` | Agents handed revocations, cuts and blocks back to a restored fleet. Now it waits for `confirm`, and the operator repeats them | That code is gone. The wait is tested, and needs no agent |
| `store/test_results.py` | A bare majority resumed by itself after a clean stop | It waits for `hopfleet lost` |
| `coordinator/test_roster.py` | A removed replica that is cut off was an expected failure. The test now retires it first | With `--lost`, only the operator's word keeps it out |
| `planner/test_witnesses.py` | 32 witnesses at a last hop behind which a target answers | 2†, one for each dark prefix |
| `planner/test_rerouting.py` | The test of second looks that always differ is gone. Its paths had to be right | Its repairs stay bounded, but both paths are `unknown`†. `test_credit.py` has its successor |
| `maps/test_branches.py`, `test_shifted_silences.py` | Three silent hops need a reply of the vantage's own | One is now pinned as `unknown` without it |
| `maps/test_bases.py` | A loop with two readings was `likely` | It is `ambiguous` |
| `monitor/test_loss.py` | A loss was estimated within a half. A second lossy link lost 10% | 15% for a true 10%†, and no event within 4 minutes† |
| `simulator/test_weather.py` | Up to 18 paths may mix a flapping route's states, for none | Not run |
| `simulator/test_costs.py` | A pin of 235 s, for 187.5 | 190 s† |
| `planner/test_cohorts.py` | A pin of 2.12 replies a prefix, for 1.5 | 2.07† |
| `planner/test_loop_costs.py` | Under 50 probes a prefix as a mean of eight seeds, for one seed | 53† on one of three shapes |

**Changed, and no promise lost.**

| where | change |
|---|---|
| `planner/test_rare_ways.py` | The router is mute for 38 s, where it was until the proofs ended. That now makes a false gap†: the gap has lasted an outage's 40 s by then |
| `planner/test_passing_silences.py` | The cancel comes at 40 s, for 50. By 50 s the true silence has lasted† |
| `planner/test_membership.py` | One of five seeds shows the class at its first prefix† |
| the audit | It runs in several processes, and a test holds their score equal to one's. Only the new profile `internet` gets looser gates, and only a vantage that the emulator took down is excused |
| the emulator | The floor now counts limits on Unreachables and ignores those of silent routers, so ratios to it differ from the release's on such networks. A useless quote is now shorter, since agents can read the old ones |
| `docs/tasks/incident.md` | The first line of `diff` may go on, with the count of unconfirmed paths |
