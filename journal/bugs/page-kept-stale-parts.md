# Parts of the page stayed stale

## Who found it
An independent test of the web page in Chromium.

## How it showed
A list that failed in an outage never recovered. The "monitoring" chip outlived the fleet. The events' filter ignored Back and pasted links.

## Cause
Only the outer panels were asked again after an outage or a change of the URL.

## Fix
Every panel that failed is asked again when the server is back. The chip goes with the first failed poll, and the events' list follows the URL.

## Test
`tests/api/test_page_tells_the_truth.py`.

## Cost
None.
