# `serve --map` handed out the fleet's keys

## Who found it

An independent tester of the clients, a model.

## How it showed

With `--state` inside `--out`, any local user could read `api.token` and the authority's key from
`/v1/maps/1/files/`, and `fetch` copied them.

## Cause

The route took every file under the directory for the map's, although `--out` may hold the user's
own.

## Fix

`maps/contents.py` names a map's files: those in its list of checksums, or the fixed names of a map
that has no list. The server and `fetch --state` use it. A name that leads elsewhere, by `..` or a
symbolic link, is refused.

## Test

`tests/api/test_secrets.py`: `test_only_a_maps_own_files_are_served` and
`test_a_map_cannot_name_a_file_elsewhere`. `test_a_map_stays_pinned_during_a_download` downloaded a
foreign file; it now enlarges one of the map's own, and asserts the same.

## Cost

A map whose files are symbolic links still answers questions, but cannot be fetched. Time was not
measured.
