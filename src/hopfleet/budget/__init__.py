"""Keeping every router within its budget. No I/O and no clock."""
