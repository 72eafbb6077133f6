# Hubs that hide their ingress

## Problem

In the simulator, 18 of 28 `mid` networks with four shards took 90 to 120 s. The other ten took 155 to 450 s. (`mid` is `medium`
cut to 25,000 prefixes, 2,500 routers and 40 agents.) We logged the longest queue every 8 s, by pool. In six of the ten, thousands of
flows in search of branches and pairs stood at a hub that answers from its egress.

Such a router's links are pairs of a router before it and one of its addresses, so there are hundreds. Finding them is
collecting coupons: most flows take a pair that is known, and each of those cost the hub a reply. The cap on optional probes did not bite,
since every find earns a refund. And while the hub was in pieces, no piece counted as hot.

## Options

Seeds 9001 to 9028 were tuned on. One run each, and a round's time varies by a tenth from run to run.

| option | networks | seconds | hottest router | link recall | outcome |
|---|--:|--:|--:|--:|---|
| **Ask the hops on either side, and the hub only for a new pair** | 12, mostly slow ones | 188 to 147 | 3,848 to 3,011 | 99.58 to 99.49% | Chosen. Two fifths of the time saved are the back-off's, below. |
| **Heat counts a host's pieces** | the same | 147 to 146 | 3,011 to 3,063 | the same | Chosen. The four hubs in pieces took 139 s against 159. |
| **Both sides need only be cooler, not 1.5 times so** (measured at 0.9) | 9 | 132, 133 | 3,164 to 2,975 | the same | Chosen. |
| **A branch is not followed into a hot router by a known way** | 15 | 129, 133 | 2,667 to 2,546 | the same | Chosen, for 2% of the probes. With 200 agents (7 networks) the hottest went from 5,992 to 5,654, and paths from 95.3 to 94.8%. |

The hop after names the egress, since it is the other end of that link. For a router that answers from the way back the
vantage's face is known, and a loopback is always the same. Nothing is published from such a guess: it only decides whether to ask.

All but the last row together took 20 networks from 146 to 127 s, and the hottest router from 3,398 to 2,669 replies. Networks without such
a hub became no faster, and one went from 117 to 208 s. Those runs also had the head start in trust that was [taken back](#a-head-start-in-trust).

On real processes it is no clear gain. Three fresh `medium` networks (seeds 12301 to 12303) ran side by side on an idle 32 cores, three times at 13fdc06 and 686c17c in turn. Their mean
was 264, 256 and 232 s before, and 239, 247 and 244 s after, with 5% more CPU.

A test drawn for this found another fault. Ten routers that led only to the hub were one identity, and so shared one allowance
for their searches: 77% of the links were found. Each now has its own unless the identity has other evidence, which gives 96%.

## A back-off without a cause

Seed 9009 took 271 and 447 s. Routers behind a per-packet balancer were backed off again and again, down to 2 a second. Only a vantage that had itself
seen a flow take two paths excused a miss. Now one that any vantage saw on the way to that block does. It takes 230 to 260 s, most of it in retries of last hops.

## A head start in trust

686c17c also let a host earn its pace by its pieces' replies, and the last round's busy routers start at theirs. Neither had shown a clear gain. Then 2 of about 50 real
rounds overran a router of three interfaces: `medium` seed 12112, cold and without its inventory, by 3 replies at a peak of 93, and seed 12121, warm with silent hot spots, by 2 at a peak of 67.
Six simulated rounds of seed 12112 were begun, and the one that ended in time showed nothing. So the cause is not known, but 7e964f7 took both out. It also makes a piece at least as hot as its own account, where it had taken only its host's heat.

## What gave nothing

None of these was committed. All are from the simulator.

| idea | result |
|---|---|
| Aim at hops where the vantage has not met the hottest routers. Half of a `meridian` hub's replies were to flows of one probe | 5,827 replies at the hottest router against 5,869, on 7 networks of 200 agents, with 2% more probes |
| Graft trees onto those of other origins | 983,000 probes against 969,000, on 3 of those |
| Spread the probes of one tick over its length | with ticks of 120 ms, 11 routers of 6 rounds were drawn down by over 5, against 6 |
| Trust a router by its replies to all shards | cores sped up and large last hops slowed down: 126 s against 127 on 20 networks. Taking the kinder of the two rules gave 125 |
| Full trust only from 60% of the hottest router's replies, for safety | 141 s against 127 on 28 networks. Routers in the second rank set the tail |
| Believe that as few as 65% of bookings come true, not 80% | 127 s against 127 on 28 networks |

So the ledger has little left to give. A bottleneck router gets 30 to 40 replies a second in most rounds, which is the safe
Poisson rate less what shards and hosts waste. A warm round's 40 on every network would need a higher chance of an overrun.

## Tails that remain

Two of 14 real `medium` rounds without faults ended slowly. Seed 13102 took 185 s over its last 70,000 probes, probably in sorting; the log that would tell was not kept.
Seed 13303 took 100 s over 9,000. There, spot checks stood at five routers of one network, each with a queue under the limit of 500 and 3 to 16 replies a second. I first took them for pieces of a hub.
That limit should be a time and not a length. It is unchanged, since it is not known how many of those checks were of silences, which must not be dropped.
