# A member with an older etcd gave up its seat and its log, and could not rejoin

## Who found it

A model that read etcd's source.

## How it showed

It was not seen in a fleet.

## Cause

etcd refuses to join a cluster of a later minor release. A returning member emptied its directory before its etcd could say so.

## Fix

It asks for the cluster's version first, and waits with a line in its log.

Open: etcd 3.4.0 to 3.4.21 are said not to join beside a member whose host name no longer resolves. No such binary was tried.

## Test

`tests/control/test_version.py`, with a real cluster and a member that is told that its etcd is older.

## Cost

One request and one `etcd --version` for each return.
