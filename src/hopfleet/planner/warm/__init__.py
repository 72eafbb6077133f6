"""A warm round: see each link of the last map again, and keep the paths that checks bear out."""
