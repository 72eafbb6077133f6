# The page misread what was typed

## Who found it
An independent test of the web page in Chromium.

## How it showed
The filter of unfinished targets found nothing for `Blocked`, or for an address in a blocked prefix. AS `9999999999` drew the decoder's message.

## Cause
Reasons were compared by letter case, and prefixes as text. The number went to the server unchecked.

## Fix
`match` also keeps the target that covers an address. The page folds the case, and checks the number.

## Test
`tests/api/test_page_tells_the_truth.py`.

## Cost
None.
