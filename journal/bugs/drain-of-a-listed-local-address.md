# `crossing` gave 0 paths for a router that answers from its listed unique-local address

## Who found it

An independent tester of the clients, a model.

## How it showed

The inventory gave a router a global loopback and the interface `fd00::7`. All 18 paths crossed it. By name, `crossing` counted
0 paths and `router` 0 replies, while `unseen` said that it was seen.

## Cause

The index gives a unique-local address no router, since unrelated routers use the same ones. Only `unseen` had its own
exception for listed ones.

## Fix

A map gives each listed unique-local address to its router when it is opened, so all questions and the graph exports agree, also
on earlier maps. The exception in `unseen` is gone. New maps name it in `interfaces.parquet` too. The builder still proves no link at such an address.

## Test

`tests/maps/test_listed_locals.py`.

## Cost

Opening a map with such an inventory copies two columns. If another network answers from the same address, its paths count
for the listed router too.
