"""Until the next planner is the default: HOPFLEET_NEXT=1 selects it, and `traces` full traces."""

import importlib
import importlib.util
import os
from typing import Any

from hopfleet.shard import traces

CHOICE = os.environ.get("HOPFLEET_NEXT", "")
IS_ON = bool(CHOICE)

_plan: Any = traces
if CHOICE != "traces" and importlib.util.find_spec("hopfleet.plan.survey"):
    _plan = importlib.import_module("hopfleet.plan.survey")
Survey, SHARED = _plan.Survey, tuple(_plan.SHARED)

__all__ = ["IS_ON", "SHARED", "Survey"]
