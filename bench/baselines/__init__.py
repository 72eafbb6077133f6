"""Other tracing strategies, on the emulator's networks in virtual time. See journal/comparison.md."""
