# A search waited for hours at a tight router without a name

## Who found it

The project's own panel. A developer of the budget, a model, found the cause.

## How it showed

The second round of `field`, seed 99502, with two shards, took 13,215 s of virtual time. It had taken about 1,000.

## Cause

It was first put down to [the booking of tight last hops](limited-unreachables-in-a-second-round.md), which had only changed the draw.

A router five hops from one vantage gives each source 1 reply a second, and answers from the probe's target. On this draw the budget learned its limit, rightly.
But a router without an identity is no node of the graph, and had no price. So searches sent it thousands of flows, two seconds apart, as if they were free.

Named routers had a like fault. A router's heat came from its limit in all, so one with a limit for each source seemed up to ten times idler than it was.

## Fix

A search pays for the replies of a nameless router that has a learned limit, where a flow strays to it and where an arc crosses it.
A router's load is at least the time that its busiest vantage needs.

Pricing only the strays was not enough: with the limit given from the start, the round had not ended after 4,000 s.

## Test

`tests/planner/test_dear_hops.py` and `tests/budget/test_heat.py`. All failed before.

## Cost

One run each, in virtual time, of second rounds. Tight routers' drops are in brackets.

| network | before | the price alone | both |
|---|---|---|---|
| `field` 99502 | 13,215 s | 2,259 s (1.4%) | 1,565 s (2.9%) |
| `field` 99402 | 2,165 s (1.0%) | | 2,745 s (0.8%) |
| `field` 99503 | 2,247 s (0.7%) | | 2,435 s (0.5%) |
| `field` 99504 | | | 1,363 s (1.3%) |
| a drawn one, with such a named router near a vantage, two seeds | | 478 and 468 s | 254 and 252 s |

With both, 99502 has a draw on which that router's limit is [not learned](tight-router-that-shares-its-address.md), and it alone makes three quarters of the drops.
With its limit given from the start, two draws with the price took over 2,400 and over 4,000 s.
