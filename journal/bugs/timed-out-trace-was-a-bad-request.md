# A trace that ran out of time was called a bad request

## Who found it
An independent test of the clients, under faults.

## How it showed
"The trace did not end in time" came with status 400, so the client raised `InputError`. The manual gives 503.
Where only the second, thorough look had failed, the first one's provisional end stood. Beside a map it read "with another end", though it might be two silent routers in mid-path.

## Cause
A shard refuses a trace in one way, whatever the reason, and the API took every refusal for the caller's mistake. The comparison did not ask whether an end was provisional.

## Fix
That refusal is a 503. It stays a refusal between the processes, so that it is not tried again there, and the client asks no other replica: all would ask the same shard.
A provisional end that differs from the map's is `unconfirmed`.

## Test
`test_a_trace_that_ran_out_of_time_is_not_the_callers_mistake` and `test_an_early_end_that_could_not_be_made_sure_of_is_no_change` in `tests/api/test_traces.py`.

## Cost
None.
