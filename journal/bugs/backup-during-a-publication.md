# A backup from during a publication lost its round

**Found** by an independent test of the operator's tools. The backup passed `--check`, and the restored fleet built the map, deleted it, and gave the round up.

**Cause.** The backup had the record that chooses a map, but left out the map, which was not announced yet. The next builder let the record stand.

**Fix.** A backup takes such a map too. For the backups that users have, a choice no longer stands if every replica lacks both the map and word of its publication.

Taking backups at every step showed a second fault. One replica could answer before a round's job was saved, and a lagging one after the last round's was pruned, which left the backup without inputs.
The replicas are now listed again until their marks have stood still between two looks. `--check` also fails for a backup that lacks what the fleet had lost.

**Tests.** The first two in `tests/store/test_backups.py`. **Cost:** one more round trip for a backup. A builder that finds a choice first fetches that map.
