# A restore onto empty disks undid revocations

**Found** in the manual, which told the operator to revoke again.

**Cause.** Nothing that outlives the replicas' disks knew of them.

**Fix.** Agents keep the revocations beside their blocklist, and hand them in when a relay announces others. They are signed with the replicas' key, so an agent can revoke nothing that the fleet has not.
Grants are left out, so none can let anybody in. `restore` also names the tokens that it brings back. Suspending all tokens was rejected: a backup promises to hold them.

A token still worked for the seconds until the first agent was in touch. So a restored replica accepts none for its first 7 s with a leader, in which running agents return.
A tester of that fix found that only `access list` waited, since the API reads the store itself. The wait now ends by a mark in the store.

**Left, without a cure.** If no agent that remembers is running, all that the fleet can read is the same as if the token had never been revoked, and then it must work.

**Tests.** `tests/coordinator/test_revocations.py`, and `test_a_restore_brings_back_no_revoked_token_and_no_maps_number` in `tests/fleet/test_upkeep.py`. **Cost:** one call from each agent for each revocation, and agents can read the revoked names.
