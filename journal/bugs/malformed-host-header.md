# A malformed `Host` header gave a 500

## Who found it

An independent tester of the clients, a model.

## How it showed

`Host: localhost:x` gave status 500 and a traceback in the log.

## Cause

The access check parsed the header, and nothing caught the `ValueError`.

## Fix

It is a 400 that names the header.

## Test

`tests/api/test_secrets.py`: `test_a_malformed_host_is_the_clients_mistake`.

## Cost

Not measured.
