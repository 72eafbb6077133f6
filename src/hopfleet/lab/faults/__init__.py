"""Faults on a real fleet's processes, and one outside checker for each promise.

    with Readers(api) as readers, Injector(state, fleet.pid, seed) as injector:
        fleet.wait()
    verdicts = check(Evidence(targets, receipts, out, counters, readers.readings))

Nothing here imports the fleet. It sees what an operator, a reader and the routers would.
"""

from hopfleet.lab.faults.injector import Fault, Injector
from hopfleet.lab.faults.promises import Evidence, Verdict, check
from hopfleet.lab.faults.readers import Readers

__all__ = ["Evidence", "Fault", "Injector", "Readers", "Verdict", "check"]
