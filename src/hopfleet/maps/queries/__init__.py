"""The questions that a map answers, beside `explain` and `diff`."""
