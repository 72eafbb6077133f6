"""Balancers' branches: what the builder learns of them, and how a reader widens a spine with it.

`nodes` groups the addresses that forward alike, and `arcs` the links between two such groups.
`steps` finds the arcs that each tree took, `diamonds` what one tree's steps say about another's,
and `widening` applies all that to a pair. journal/branches.md has the reasons.
"""
