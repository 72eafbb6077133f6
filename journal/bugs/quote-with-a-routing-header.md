# Routers that quote a routing header or a tunnel were published as silent

## How it showed
Two routers inside a Segment Routing domain answered every probe. The map had a link with a gap of 2 across them.

## Cause
The agent took the quote's destination field for the probe's target. Under a routing header that field holds the next stop, so the reply matched no probe.
Three more shapes had the same effect:

- an Authentication Header, or any extension header but the four commonest, ended the search for the transport header;
- a quote that began with a tunnel's header had another source, and passed for another program's;
- where added headers pushed the probe's key to byte 128, an RFC 4884 extension was read as the key.

## Fix
`packets/headers.py` gives the final destination for routing types 0, 2, 3 and 4. The quote is cut where its extension begins.
The probe's own header is found by its source address, wherever that lies in the quote. A parser for each tunnel (IPv6 in IPv6, GRE, VXLAN...) would have been longer and still incomplete.

A quote that ends before the probe's tag still matches nothing. RFC 4443 asks for as much as fits in 1,280 bytes.
A compact routing header has [its own fix](quote-that-names-no-target.md).

## Test
`tests/packets/test_quotes.py`.

## Cost
No probes.
