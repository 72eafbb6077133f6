# A starved fleet stayed stuck in TLS handshakes

## Who found it

The project's own records, read by a model that listed the known bugs.

## How it showed

With 600 agents on starved cores, replicas spent 94% of their time on handshakes that timed out and were
repeated.

## Cause

Both ends gave up after 10 s, and so threw away the work that was done.

## Fix

Only the TCP connection has 10 s. The handshake has two minutes, and TCP's own checks end it if the peer dies.
The starved fleet of 600 was not run again.

## Test

`tests/net/test_slow_peers.py`.

## Cost

A connection that never starts its handshake holds a file for two minutes, not ten seconds.
