"""Published maps.

The builder is `build`, with its steps in `building`. The reader is `reader` and `paths`, which read
the `index` through `inference`. The questions are `explain`, `questions`, `traffic` with `drains`,
`diff` with `changes`, and `export`; `answers` defines what they return.
"""
