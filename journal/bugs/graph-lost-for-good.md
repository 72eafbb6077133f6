# A moment without the server cost the page its graphs

## Who found it
The test suite, once: a test replaces the server under an open page.

## Cause
The page fetched its graph library when it first drew a graph. If that failed, the error went uncaught. The browser remembers a failed import, so no graph was drawn until the page was loaded again.

## Fix
The library loads with the page, like every other file. It costs some 400 kB before the first answer shows.

## Test
`test_an_open_page_needs_no_more_files_from_its_server`.
