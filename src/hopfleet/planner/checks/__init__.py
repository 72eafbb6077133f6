"""Which conclusions a route change or an outage in mid-round has outdated."""
