# Inventories were refused as NetBox and LibreNMS export them

## Who found it
A pilot that imitated those exports.

## How it showed
NetBox's was refused for its `Parent` column, for an address without a device, and for an anycast address on two routers. LibreNMS's was for `ipv6_compressed`.

## Cause
The reader knew only lists that were written for it, in which each of those rows is a mistake.

## Fix
Column names have ranks, since `Parent` is a device in one NetBox table and an interface in another, and LibreNMS's `ip` is only the polled address.
A cell may hold several addresses. In a file with an export's other columns, rows that name no single router are skipped and counted.

Skipping them in every file was rejected: a sheet with merged cells has the router only in its first row, and would lose the other interfaces from its budget.
For the same reason a skipped row is still an error where a tight router is concerned.

## Test
`tests/inputs/test_exports.py`. Its files are written from the column definitions in the two programs' source, and not exported from running ones.
