"""Other tracing strategies, in virtual time. See journal/testing/comparison.md."""
