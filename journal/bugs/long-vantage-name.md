# A long name outside ASCII stopped `map`

## Who found it

An independent tester of the packets, a model.

## How it showed

A name of 29 Japanese letters gave `File name too long`.

## Cause

An agent's credentials are filed under its percent-encoded name, which is three times as long.

## Fix

A name that does not fit is cut short, and ends in its hash. Names that fitted keep their files.

## Test

`test_names_of_200_bytes_in_any_script_get_files_of_their_own` in `tests/net/test_credentials.py`.

## Cost

None.
