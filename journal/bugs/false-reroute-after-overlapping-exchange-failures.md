# A false reroute while a member of an exchange was down

The test against random changes found it, in one run. **It is open**, and has no test yet.

## How it showed
At d44afda6, `python -m tests.monitor.test_model 5005 5005` gave `rerouted` for two paths of an origin whose route had not changed, and closed it six minutes later.
Its place was a vantage's first hop. The origin's member of the exchange was down, and two others had returned during the round of that map.

## Cause
Not known. The replay did not end in time. Any change to the planner redraws the seed.
