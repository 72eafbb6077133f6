"""What the builder learns of balancers' branches, with which a reader widens a reference path.

`nodes` groups the addresses that forward alike, and `maps.arcs` the links between two such groups.
`steps` finds the arcs that each tree took, `diamonds` what one tree's steps say about another's,
and `exits` what all their flows say against that. `outskirts` has those that a base lends to its
tails. journal/paths/branches.md has the reasons.
"""
