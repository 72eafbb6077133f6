# The HTTP API

## Slow questions beside quick ones
A path should take 20 ms at the 99th percentile, but a diff of two `meridian` maps takes 3 s, and
the web page asks for one on every visit.

| design | path p99 | path p99 during non-stop diffs and crossings | a repeated diff |
|---|---|---|---|
| one thread for quick questions, one for slow ones (4f39926; load average 14) | 8.5 ms | 27 ms | 3.3 s |
| three and one, and slow answers are kept (load average 40 to 87) | 11 to 14 ms | 45 to 54 ms | 4 to 7 ms |

The machine's load differed too much to compare the two rows' paths. In both, a slow question in
the same process costs the quick ones their target, presumably through the interpreter lock. A
worker process should cure that, but it would be one more process to supervise and to list. It was
not built: maps never change, so with answers kept, the page causes one diff for each round.

## One declaration for each route
A handler's signature gives its parameters, its validation and its OpenAPI entry. A test calls
every described operation and validates the answer against the described schema.

## A token beside the certificates
Everything else in the fleet uses mutual TLS. The API cannot: reading on loopback is plain HTTP, a
live trace on that same port still needs a credential, and browsers handle client certificates
badly. So the credentials include one token.

Free reading on loopback has two known holes, and both are closed. A page elsewhere can point its
own host name at 127.0.0.1, so the `Host` header must be a loopback name. A browser repeats a Basic
password unasked, so that form of the token cannot start a trace.

## Drawing a path
Columns of hops joined by lines are the usual picture, but fifteen IPv6 addresses do not fit across
a screen, and a path does not say which branch leads to which. Lines between all of them would draw
false links. So hops are rows, and branches meet between them.
