"""What to probe next. No I/O and no clock: a shard or a test drives it through `probing.Prober`."""
