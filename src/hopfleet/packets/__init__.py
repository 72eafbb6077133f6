"""Probes as bytes, and bytes as replies. Nothing here does I/O."""
