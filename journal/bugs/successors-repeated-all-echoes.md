# Each successor repeated all Echo Requests

**Found by** the fault test `test_a_round_on_a_tight_budget_ends_while_faults_go_on`: with a crash every 20 s, the round had not ended after 600 s.

**Cause.** Since [landmarks are waited for](a-dead-landmark-slowed-the-round.md), a successor sent Echoes to every address in its saved results. Before, it had dropped those because no agent had come yet.

**Fix.** It leaves those addresses out on purpose. One that its predecessor had met but not yet asked stays without Echoes, as at 478ac3b1, and so starts slowly.

**Cost.** None. Three such rounds take 477 to 531 s in virtual time. The first took 478 s at 478ac3b1.
