"""Carries Asks and Grants between many agents and many shards, in few messages.

    agent ── one line ──► any replica's relay ── one trunk each ──► shards

A relay decides nothing and promises nothing: the exchange survives the loss of any message.
"""
