# The client dropped the path of an API's address

## Who found it

An independent tester of the clients, a model, as a lead.

## How it showed

`fetch --api http://127.0.0.1:PORT/other-fleet` succeeded, with the map that was served at `/`. Behind a proxy
that is another fleet's map, and the token goes to another service.

## Cause

The client took only the scheme, the host and the port from an address. The web page did the same with its own.

## Fix

The requests of both go under the address's path. One with a query is refused, since that would be dropped too.

## Test

`tests/api/test_behind_a_proxy.py`.

## Cost

An address with a stray path, which used to work, now finds nothing.
