# Links behind heavy loss, and on a flapping route, stay doubtful

## Who found it
An independent test on networks of its own, and a review of the limits. Both are open. Figures are from single runs in virtual time.

## How it showed
With 25% loss each way on one link, no link behind it was proved. Three looping prefixes there took 449 s and 12,800 probes, of which 9,300 were proofs. A vantage with such a link lacked its first two links.
A network of 134 routers with 5% of its links so lossy was cancelled at 4,000 s, with 68% of its paths right and one wrong distance. Ten classes kept being traced again, and each trace repeated the proofs that had failed.

## Cause
A proof shows that the shares of repeats which the two ends answer add up to over 1. Here they come to 1.12, which takes thousands of repeats, and a proof stops after 7 waves. Each further vantage tries again.
From half of the replies on, the packets equal those of a per-packet balancer whose two branches each have a silent router.

A route that flaps within a proof gives other answers to its repeats. Only their order tells it from a balancer, and one that takes turns has runs too.

## Tried
- **Why it goes on.** In another run of that network, nearly every retrace came from a gap that loss had made, and that fell at its second look. Each took minutes, and a block's retraces wait for one another. At 4,000 s its cancelled map had [one false last hop](last-hop-behind-heavy-loss.md).
- **A retrace that keeps the failures of proofs whose ends both kept answering.** Proofs fell from 199,000 probes to 120,000, and the round had still not ended at 4,000 s. That run was warm and the other cold, so even the saving is unsure. Not kept.
- **Proving a doubted pair again from the same vantage,** ever more rarely. On a drawing whose route flaps every 3 s, that proved the other way's two links. At 0.5, 10 and 25 s it changed nothing, and every per-packet balancer would pay for it. Not kept.
  None of those rounds published a link between the two ways.

## What is left to try
Waves without a bound while the sum stays over 1 would prove lossy links, at minutes for each. The probes that make a gap or an end could follow that flow's own loss, and not the fleet's.

## Test
`test_a_link_is_proved_though_a_quarter_of_the_packets_are_lost_each_way` and `test_a_route_that_flaps_is_no_per_packet_balancer` in `tests/planner/test_proving.py` are expected to fail.

## Since then
Such rounds end. A proof that loses too much at both ends stops early, and its vantage does not try that pair again. The walk takes the link, which stays `unconfirmed`.
That vantage's silences get more probes, and one that falls by loss raises no alarm. [Finite credit](../changes/credit.md) has the figures. The links are still not proved.
