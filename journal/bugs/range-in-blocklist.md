# A range in the blocklist blocked one address

## Who found it

An independent tester of the clients, a model.

## How it showed

`3fff:0:200:: - 3FFF:0000:020F:FFFF:FFFF:FFFF:FFFF:FFFF`, as whois prints a block, was read as a
/128 with a remark. `map` exited 0 and sent over 100 probes into the range.

## Cause

A range was known only by three marks and by `::` in its end. Bare addresses among the remarks were
not looked for.

## Fix

Any address or prefix among a line's remarks that lies outside its entry is an error, whatever
stands between them. In a blocklist the same holds for every column of a table, and a network
without a length is an error, where it was a warning: `network,bits` and `2001:db8:: / 48` lost
their blocks in the same way.

## Test

`tests/inputs/test_whole.py`: `test_a_second_address_is_refused` and
`test_a_blocklist_that_may_mean_more_is_refused`. The older test of the warning now reads a targets
file.

## Cost

A blocklist with a column such as a next hop is refused until that column is removed. Blocklists are
read line by line, without the reader's shortcut for plain blocks; the time was not measured.
