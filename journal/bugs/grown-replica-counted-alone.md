# A replica that had grown to three counted as a majority by itself

**Found** by an independent test of `grow`. One replica with `control = "embedded"` took in two whose file had the default, etcd. The growth hung, and the first was restarted with that file.
All five runs went wrong. In one, 37 of 422 confirmed results were lost.

**Cause.** Nothing compared `control` before the newcomers were accepted. And the rule that a lone etcd invites nobody also hid those that had been accepted already, so the first replica's votes listed only itself.

**Fix.** That rule now refuses only an invitation: accepted newcomers always count. Newcomers with another `control` are not accepted, and `grow` says so.
A lone replica that comes back with etcd after it has accepted starts as one of three, and the change goes on as any other change of `control`.

**Tests.** The last two in `tests/coordinator/test_growth.py`, and `test_a_lone_replica_that_turns_to_etcd…` in `tests/coordinator/test_roster.py`. **Cost:** none.
