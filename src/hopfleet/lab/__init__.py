"""The test bench: emulated networks, the audit and the simulator. The fleet imports none of it."""
