"""Watches the network for changes from the last map. docs/monitoring.md has the rules."""
