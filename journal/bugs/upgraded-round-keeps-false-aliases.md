# A round that was upgraded midway published the earlier release's false aliases and links

## Who found it

An independent tester of the operator's tools, a model.

## How it showed

The second release began a round after the network had changed, and this one finished it. The map had 6 or 7 routers that were each two, and with 1% loss up to 3 false gaps.

## Cause

[Beginning again](upgraded-round-keeps-false-ends.md) gave up ends and trees only. The keeper, the shards and the builder still believed the saved aliases and links.

## Fix

Shards and the keeper leave out an earlier release's links, aliases, siblings, faces and finished searches, and so prove them again. The builder does too, unless nothing was traced again: a round that was already being published keeps all its findings.

## Test

`test_an_earlier_releases_aliases_and_links_are_kept_only_if_nothing_is_traced_again` in `tests/shard/test_inherited_rounds.py`.

## Cost

A round that is upgraded midway repeats its proofs and alias probes too.
