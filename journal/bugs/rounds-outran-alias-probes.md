# Rounds ended before a hub's alias probes

An unlisted router gets at most 25 Echoes a second, and each of its addresses needs a dozen. Once rounds had become faster, the plans ended first, and the map lacked a hub's aliases.

9c1669f lets the resolver outlast the plans by 30 s, in place of 15. That is a longer wait and no cure: a hub with enough addresses in a short round still loses some aliases. None becomes false, and an idle resolver costs no time.
