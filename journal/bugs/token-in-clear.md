# The client sent its token in clear

## Who found it

An independent tester of the clients, a model.

## How it showed

`fetch --api 192.0.2.1:8400 --credentials DIR` sent the bearer token as plain HTTP to whatever
listened there. `trace` and `Client` did the same.

## Cause

An address without a scheme meant `http://`, and the token went with every request.

## Fix

With credentials, an address beyond loopback is HTTPS, checked against the fleet's authority. An
explicit `http://` to such a host is refused before anything is sent. Nothing else in the product
sends the token.

## Test

`tests/api/test_secrets.py`: `test_the_token_goes_only_to_a_coordinator` offers a plain listener,
another fleet's coordinator and one of this fleet's agents.

## Cost

A client with credentials can no longer use a plain HTTP proxy on another host.
