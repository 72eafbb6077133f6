# A live trace across an outage showed routers as silent

## Who found it

An independent tester of the fleet under load, a model.

## How it showed

The uplink went in mid-trace and was back 10 s later. The answer was a few hops and nine `*`, with status 200.

## Cause

An earlier hop that answered afterwards showed that the vantage heard then, not that it had heard while the
silent hops were asked.

## Fix

Last of all, the first hop of each silence is asked once more. If one answers, the trace starts again within
its minute.

## Test

`tests/shard/test_live_paths.py::test_an_outage_in_mid_trace_is_no_silence`.

## Cost

3.6 s for a trace with any silent hop.
