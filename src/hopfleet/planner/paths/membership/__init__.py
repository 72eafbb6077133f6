"""Whether prefixes are routed like the one that their tree was traced toward, its *leader*."""

from hopfleet.planner.paths.membership.comparison import Comparison, Difference, Sign
from hopfleet.planner.paths.membership.places import Part
from hopfleet.planner.paths.membership.table import Table

__all__ = ["Comparison", "Difference", "Part", "Sign", "Table"]
