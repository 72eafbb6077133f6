# A vantage's first silent hops were unknown beside a branch that answers

The demo of seed 600702 had 94.7% of its paths right, and missed that gate. One vantage had three `unknown` first hops in a third of its paths.

Its first two routers are silent. At hop 3 one branch answers and another does not. The builder let such a silence stand only if no link at all led to the address after it.
But other vantages' flows enter that router too, on their way to its own prefixes.

Now the silence falls only if a router that this vantage heard has a link that reaches that address by its hop. In virtual time the seed went from 94.9 to 97.6%, with no false silence.

A first version ignored the link's length, and gained nothing. The other branch's router has a way there as well, two hops longer.
