"""Other tracing strategies, on emulated networks in virtual time. See journal/comparison.md."""
