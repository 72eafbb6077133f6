# The page showed one map's data under another's number

## Who found it

An independent tester of the web page, a model.

## How it showed

With a slow or stopped server, "Map 1" stood over map 2's data. The router panel kept another map's figures
when the new map lacked the target. Another map under the same number went unnoticed.

## Cause

The heading changed first, and panels kept their content until an answer came, or for good if none was asked
for. A map was known by its number alone.

## Fix

A map's data is taken off the page with its heading, and a panel is emptied when its question changes. A map
is known by its whole manifest, which is compared after each answer and at each poll.

## Test

`tests/api/test_page_holds_one_map.py`, in Chromium: the first four tests, with answers that hang or fail. The
last runs the page over HTTPS with the token.

## Cost

One more small request for each answer, and two for each poll.
