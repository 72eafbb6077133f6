# The disk alert fired in a first round

## Who found it
An independent test against reports from the field.

## How it showed
`HopfleetDiskIsFilling` fired with 97% of 200 GB free.

## Cause
`predict_linear` over a day takes whatever samples there are, so one hour's slope was carried on for two days.

## Fix
The trend counts only for a series that is a day old.

## Test
`tests/api/test_alerts.py`, with `promtool`.

## Cost
On its first day, a disk raises the alert only below a tenth of free space.
