# A failed member of a bundle was called unused

The model of links found it (`drawn 7003`): a right `link_down` became `link_unused` 32 s later, and so paged nobody any more.

## Causes
| cause | cure |
|---|---|
| The other member passed for idle. The failure had dealt its few flows out anew, and six new ones missed it by chance. That suspicion was never searched out, as the failure explained it, and it lasted | A lost wire is revived once any probe has met it. The search for the failed member sends dozens of flows across the other |
| With no sibling in use, a probe to any address of the far router counted, and the last one that had crossed was repeated | In a mapped bundle, idle or not, only probes to the link's own two addresses count |
| A drained bundle has one event, and only the link that it is named after was asked again. Another's failure gave nothing | All its links are asked, and one whose address has gone makes the event `link_down` |

Where routers keep a failed link's address, a failure inside a drained bundle still cannot be seen.

## Test
`test_a_member_of_a_drained_bundle_is_seen_to_fail` in `tests/monitor/test_drains.py`, and that seed's first change in `test_model_of_links.py`.
