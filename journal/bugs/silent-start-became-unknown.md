# A vantage behind two silent routers lost all its paths

Found by an independent round of 60 vantages under faults.

## How it showed

A healthy vantage's paths began with `unknown`. The map called it `no_path`, and was partial.

## Cause

That round was not kept, so this is a cause that a drawn network shows. No proof covered a silence at the start of a path. So one reply from hop 2, toward any prefix, could refute it for all.

## Fix

Such a silence is now [proved like any other](quiet-router-published-as-silent.md), and each tree asks a silent second hop. Once it has lasted, only a reply from the gateway itself refutes it.

## Test

`test_a_reply_toward_one_prefix_refutes_no_proved_silence_at_the_start`, in `tests/maps/test_omissions.py`.

## Cost

Five seconds on such a vantage's first walks.
