"""Balancers' branches: what the builder learns of them, and how a reader widens a spine with it.

`nodes` groups the addresses that forward alike, and `arcs` the links between two such groups.
`steps` finds the arcs that each tree took, `diamonds` what one tree's steps say about another's,
`vetoes` what a tree's own flows say against that, and `widening` applies it all to a pair.
journal/branches.md has the reasons.
"""
