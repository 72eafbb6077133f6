# `status` could name an older map than `latest`

While etcd is away, readers go by the result store, which has a map before the record does. `status` checked only that the record knew the *round*.
It now waits up to 3 s for the publication, and else refuses. Showing the store's map at once would end `round start --wait` while the leader still refuses the next start.

Test: `tests/coordinator/test_status_and_latest.py`.
