# Calls between processes

## Problem

Each shard exchanges about 2,000 messages a second with 600 agents, on the thread that also plans. Every
connection must be authenticated, and each agent process must stay small.

## Choice

Length-prefixed msgpack on an `asyncio.Protocol`, over asyncio's own TLS. A plain handler runs
inside `data_received`, with no task. Neither HTTP nor gRPC was built for comparison: aiohttp or
grpcio would have to be loaded by every agent, and both schedule a task for each call.

A call costs the server about 60 µs, or 12% of a core at that rate.

## Measured

With 600 connections on loopback, one run each, and empty messages:

| asyncio's TLS buffer | server memory a connection | server CPU a call | 8 MiB calls |
|---|---|---|---|
| 256 KiB (its default) | 312 KiB | 47 µs | 269 MB/s |
| 32 KiB (chosen) | 89 KiB | 52 µs | 228 MB/s |
| 16 KiB | 73 KiB | 47 µs | 254 MB/s |

The speeds differ by no more than the machine's noise. At the default, 600 agents and 16 shards
would hold about 6 GB in connections. The size is a class attribute with no argument, so
`net/network.py` sets it for the process.

The small buffer is also all that one turn of the event loop reads, which
[starved busy shards](../speed/scale.md#a-shard-that-could-not-hear-the-keeper).

One message of 200 MiB went at 34 MB/s. Files should travel in chunks.

## Wrong guess

That Ed25519 would make handshakes cheaper than P-256. In memory, both cost each side 2.3-2.7 ms
with OpenSSL 3.0. On sockets the server spends 4.4 ms, so a new shard needs about 2.6 s of CPU to
admit 600 agents. That adds to every failover.
