# A silence past a router was taken for a guard

**Seen:** `python -m bench.simulated_faults --first 222 --seeds 1` gave a dark target up as `ambiguous`. Both candidates were addresses of its true last hop, which ignores probes. No fault was to blame.

**Cause:** a vantage that had ended at one address at hop 16 asked the way to the other, with hop limits 16, 15 and 14. It meets that address at hop 13 toward another prefix, so these probes could all reach the router. The builder read their silence as a guard on the way, and withheld the end.

**Fix:** `Guards.sought` counts no probe whose hop limit reaches as far as its own vantage has found that last hop. No probe changes.

**Not chosen:** looking further back. Routers before a true guard would then answer, and hide it.
