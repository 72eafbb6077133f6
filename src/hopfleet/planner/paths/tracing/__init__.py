"""Following one flow: asking its hops, reading the replies, and proving its links."""
