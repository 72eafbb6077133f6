"""Score a published map against an emulated network's truth and its routers' counters."""

from hopfleet.lab.audit.auditor import audit
from hopfleet.lab.audit.score import Score

__all__ = ["Score", "audit"]
