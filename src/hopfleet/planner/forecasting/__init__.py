"""Where a flow is likely to go, by where others went. Nothing here probes."""
