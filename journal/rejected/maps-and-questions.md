# Rejected ideas: maps and questions

Each was judged on the code of its day.

| idea | why not | entry |
|---|---|---|
| A query engine for single paths | not built: a path is 15 dependent look-ups | [map index](../maps/map-index.md) |
| Checking a map once, by size and time of change | not built: it misses decay | [map index](../maps/map-index.md) |
| All paths by numpy in 32 processes | not built: 5 minutes or more for one `crossing` | [path engine](../maps/path-engine.md) |
| The builder writes all paths | not built: it triples the map, and lengthens every round | [path engine](../maps/path-engine.md) |
| Only vanished links as causes | not built: a repair would read as the failure of its stand-ins | [diff by branches](../maps/diff-by-branches.md) |
