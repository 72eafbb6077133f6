"""A replica, and the set of them: who belongs, who is fit, and what they keep."""
