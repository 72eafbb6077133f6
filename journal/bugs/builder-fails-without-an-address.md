# The builder failed for ever on a warm round without an address

## Who found it

Three independent testers, all models: of the clients' history, the store and the wire.

## How it showed

With no inventory, a round that was cancelled at once, or heard nothing, raised `IndexError` in every try to
build its map.

## Cause

The marker for no row, -1, indexed an empty array before it was masked.

## Fix

Its caller went with the warm shortcut, and `arcs_between` masks first. The new tests then found the same
mistake in `watched`.

## Test

`tests/maps/test_bare_maps.py` builds maps with no reply, no router or no link, and a round cut off at eight
stages, and asks each command of them.

## Cost

None.
