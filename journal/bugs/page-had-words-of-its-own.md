# The page said more, and less, than the commands

## Who found it
An independent test of the web page in Chromium.

## How it showed
It showed "link down" in red where `diff` adds "or routed round", and drew a busy AS as "went out of use" because one link in it had. It printed "disputed (undefined)", and a borrowed ending as the pair's own.

## Cause
It kept its own copy of the words.

## Fix
`maps/words.py` serves the commands and, as a module that the server makes, the page. The overview says that a marked node or edge *has* such a link.

## Test
`tests/api/test_page_tells_the_truth.py`.

## Cost
None.
