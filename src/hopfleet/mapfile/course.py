"""A round's course: how its probes were spread over its time."""

import numpy as np

from hopfleet.core.arrays import Array

PARTS = 20
IDLE_S = 60  # a round waits no longer for an outage to pass, so the rest of a gap is a pause


def course_of(seconds: Array, probes: Array, started: float, finished: float) -> tuple[float, ...]:
    """As in `Manifest.course`, from the probes of each Unix second. A second may be listed twice,
    or be NaN, as an earlier release's results have no time."""
    is_timed = (seconds >= started - 1) & (seconds <= finished)
    if not is_timed.any():
        return ()
    order = np.flatnonzero(is_timed)[seconds[is_timed].argsort()]
    gaps = np.diff(seconds[order].clip(started), prepend=started, append=finished)
    clock, sent = np.minimum(gaps, IDLE_S).cumsum().round(1), probes[order].cumsum()
    marks = clock[sent.searchsorted(sent[-1] * np.arange(1, PARTS) / PARTS)]
    return *marks.tolist(), clock.item(-1)
