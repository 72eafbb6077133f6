# Where the suite's time goes

CI took 23 minutes on 32 cores: 20 for 16 workers, and then the 300 storms. About half of the tests' seconds are in real time, and hold a worker while they wait.

More workers in one pool would let simulations take cores from tests with deadlines. So `scripts/test` runs two pools side by side. The one in virtual time, and the storms after it,
run under `SCHED_IDLE`. The sums suggest 13 to 15 minutes; this was not measured when it was chosen. The floor is the round on Linux routers with the kernel's own limit, which took 544 to 878 s.

## Two suspicions

**The dead vantage's test is close to its bound,** of 1.3 times the whole round and 20 s. At 2f784b6f the rounds took 131.3 and 183.6 s, against a bound of 190.7.
The longer one has no idle stretch and no longer tail. Three vantages send more slowly than four from the first seconds on, and 4/3 is already more than 1.3. The test is unchanged.

**A simulation once differed between two runs,** by 0.6% of its probes. At 09f91701 and 2f784b6f four pairs of rounds had equal results, but for their wall-clock times:
cold and warm, with up to three shards and 800 prefixes, and one pair on a scrambled heap. The cause was not found. Sets of objects that hash by address remain the suspects.
