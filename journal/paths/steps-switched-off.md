# What each of the planner's small steps buys

## The problem

The planner had grown to 14,000 lines, and several steps looked idle. Each was switched off in turn, to be deleted if nothing got worse.

## Figures

Commit 09f91701, cold rounds in virtual time, one run each, on seeds that nothing was tuned on. Cells are thousands of probes, link recall and right paths.

| switched off | `small`, plain, 9102 | `small`, field, 9101 | `30k`, plain, 9103 | tests that then fail |
|---|---|---|---|---|
| nothing | 246, 100%, 97.9% | 311, 99.8%, 96.8% | 1,951, 99.8%, 98.6% | |
| `loops` | 233, **93.5%**, 97.8% | 298, **92.3%**, 97.1% | | not run |
| `checks` | 244, 100%, 98.5% | 304, 99.8%, 96.6% | 1,944, 99.9%, **97.1%** | `test_common_silences`, `test_shared_ways` |
| `reply_sources` | 240, 100%, 97.8% | 310, 99.7%, 97.1% | | `test_reply_sources` |
| `recurring` | 245, 100%, 98.6% | 310, 100%, 96.9% | | `test_recurring` |
| `pairing` | 244, 99.8%, 97.8% | 310, 99.8%, 97.0% | | the hot egress in `test_links` |
| `leads` | 242, 100%, 98.6% | 300, 99.8%, 97.2% | 1,962, 99.9%, 98.6% | `test_rare_ways` |
| `Proving.unsteady` | as with it | as with it | | none of `test_odd_paths` and `test_per_packet` |

Every field round failed the gate on overruns, with 48 to 53. No plain one had any.

## The choice

All stay. Any change redraws the flows, which moves paths by up to 0.7 points, so on generated networks only `loops` and perhaps `checks` show a gain.
But `reply_sources`, `recurring`, `pairing` and `leads` each put a drawn network right, for at most 4% of the probes. `leads` has the weakest case; it was not tried at full size.

`Proving.unsteady` is a set of vantages that spares CPU, in a few lines. `precedents` starts at a shard's 150th tree, and was not run again: [its own trial](precedents.md) spared a tenth of the spanning probes.

## Old findings tables

`checks` and `faces` had no reader and are gone. `approaches` and `crossings` stay: they hold the paths of a round that the first release saved and did not build.
`kept` marks an earlier release's batches, so that its round is traced again with its results kept.
