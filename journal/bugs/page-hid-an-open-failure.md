# The page hid an open failure, a warning and unknown delays

## Who found it
A look at the page while the busiest core link was down for the second time.

## How it showed, and why
| it showed | cause | fix |
|---|---|---|
| only green in the timeline | it kept the latest 8 subjects, and returns had pushed the failure out | open subjects keep their lanes, failures first. Lanes have labels, and the rest is counted |
| no warning on a path while the server was frozen | it was cleared before each question, and a failure counted as no events | it stands until an answer replaces it, and says when the fleet cannot tell |
| links of unknown delay like quick ones | only slow ones had a style | they are dotted, also beside a quick one |

## Test
`tests/api/test_page_keeps_doubts.py`, in Chromium.
