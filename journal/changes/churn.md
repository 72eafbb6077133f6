# A network that changes while it runs, and its audit

## The problem

The emulator could only fail links, by copying its tables, and the audit kept a whole network for each failure.
At full size the exits alone take 115 MB, and `churn` makes 650 changes an hour.

## The design

A change is the rows that it rewrites, applied in place, and applying them gives the rows that undo it. The audit moves one network back and forth along the log.
It judges a pair only after changes of its origin, or in an AS on its way.

On `meridian`, a link's change takes 10 to 30 ms to work out, and a class's 0.3 to 0.85 s. That would void a run, so a host does it in a thread and holds its probes off only to write the rows.
Hosts then change at slightly different moments, and the audit excuses overruns for a second after any host's. It does not ask whether the change was near the router.

Transients are a table by edge that only the forwarding walk reads. So the audit never takes one for a state.

A class moves by being announced through its least used provider alone. Prepending, as between rounds, often changes no path, and a monitor could not be scored on that.

## What is judged how

Under churn a path must have held for a minute. Links, silences and ends are false only if they were never true.
Without churn any state will do, as before: `rough` fails a link every 20 s.
