"""The steps that choose flows to follow: to span a tree, search it, check it and write it down."""
