"""Where a simulated round's probes and time go: by step, by router, and along the critical path."""
