# A test took a vantage off the list before its agent had read it

## Who found it

A developer, a model, who ran the tests on real processes over and over on a busy machine, with the operator's commands made instant.

## How it showed

`test_an_operators_day` waited in vain for its third agent, in 2 runs of 6.

## Cause

The test. It starts three agents, and two commands later lists only two vantages. An agent that was slow to start did not find its name, and rightly refused to run.

## Fix

The test waits until the agents have read the files. No assertion has changed.

## Test

`tests/fleet/test_deployment.py::test_an_operators_day`.

## Cost

None.
