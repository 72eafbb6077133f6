# A false shorter branch can put a silence where a router answers

## Who found it

A developer of the builder, a model, while fixing [shifted silences](silences-shifted-by-a-detour.md).

## How it showed

About 7 in 750,000 random paths of a full-size map have an untrue silent hop between two right ones.

## Cause

The path has a false branch that is shorter than the true one, or avoids a silent router. The list follows it, and the true branch supplies both neighbours.
The vantage sent no probe that tells the two apart.

## Fix

None. Making every silence `unknown` that the vantage did not meet, and at whose hop another branch answers, ends them all. But it costs 3.6 points of paths, which takes that map under its gate.
Sparing those that measured steps lead into costs 3.0, and asking for an answering way into the next hop 2.2.

## Test

`tests/maps/test_shifted_silences.py`. [Placing silences](../paths/placing-silences.md) has the later cure.

## Cost

None.
