# Exported paths had another prefix's origin

## Who found it
An independent test of the exports, on real processes.

## How it showed
Four customers hung on one edge router, and their origins came from a routing table. In `export --format paths`, 27 and 31 of 240 pairs had a foreign AS at the end of their `as_path`, and the manual's sums by AS were wrong.
All blocked or cancelled targets got the first one's origin.

## Cause
One prefix stands for a class, and a class was the prefixes that are routed alike. But an AS path also reads the prefix's origin.

## Fix
Whoever reads the origin of a class's deputy keeps origins apart: the export, and the drain of an AS.

## Test
`test_a_shared_row_has_the_origin_of_all_its_pairs` in `tests/maps/test_path_tables.py`.

## Cost
More rows, where origins share a tree and a last hop.
