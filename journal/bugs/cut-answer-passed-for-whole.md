# An answer that broke off passed for a whole one

## Who found it
An independent test of the questions, the API and the client.

## How it showed
A proxy closed the connection after `HTTP/1.1 200 OK`. `path --pairs` printed nothing for that batch, and exited 0.

## Cause
`http.client` takes the end of the stream for the end of the headers, and then of a body without a length. Nothing counted the lines.

## Fix
Every answer that is not JSON is checked by its content: a line for each pair, Arrow's end mark, or the file's listed size. Otherwise the next replica is asked.
Demanding `Content-Length` would have been shorter, but would refuse proxies that send none.

## Test
`test_no_cut_answer_passes_for_a_whole_one` in `tests/api/test_failover.py`.

## Cost
None.
