"""The test bench: the emulator, audit, simulator and faults. The fleet imports none of it."""
