"""Watches the network for changes from the last map. docs/concepts/monitoring.md has the rules."""
