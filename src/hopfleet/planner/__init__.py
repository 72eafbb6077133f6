"""What to probe next. No I/O and no clock: time and replies come in as arguments."""
