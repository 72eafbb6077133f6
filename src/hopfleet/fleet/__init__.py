"""One machine's processes under one supervisor: a whole fleet, or one replica of it."""
