# An outdated copy of the files lifted a block

## Who found it

Two independent testers, of the operator's tools and of clients' records, both models.

## How it showed

A prefix was blocked on one replica and reloaded. That machine was replaced, and got the files that
the others still had. The next round probed the prefix, with no reload and no word. If it got no
files, `reload` took an edit of another replica's outdated copy.

## Cause

One fingerprint stood for a whole copy, and any change of it was an edit. Copies that agreed were
excused, even if all were known to be outdated. Nothing compared what an edit would allow.

## Fix

Three things, each of which covers a gap in the others.

- `core/restraints.py` compares two jobs. A round's start never lifts a block or a budget. A reload
  says what it lifts, and lifts nothing from a copy that was not seen up to date on that same machine.
- The stored job keeps each part's earlier values, so an old file is known on any replica.
- A replica has a tenancy, the change time of an empty file in its directory. That tells a replaced
  or restored machine from an edit that is taken back, which contents alone cannot.

Refusing every lift from a doubtful copy would leave no way out, so `reload --from` overrules.
Starting the round with the stricter of both copies was weighed and not built: it would be inputs
that nobody wrote, and it would hide the question. Jobs of earlier releases have only fingerprints;
a copy that matches one supplies the parts.

## Test

`tests/coordinator/test_copies.py`, and the seeded `tests/coordinator/test_blocks_hold.py`, in which
11 of 12 seeds fail without the check for lifts. The former replaces a table of fingerprints with
real files. Two of that table's rows asserted this bug, `XWW` to `WWW` and to `-YY` at a round's
start; both are now refused.

## Cost

A round waits for a reload after any edit that lifts something. Replicas of this release and the
last cannot read each other's files, so no round starts and no reload works in the middle of a
rolling upgrade.
