# A learned limit overruled a lower configured one

## Who found it

Independent testers of the budget and of the operator's tools, both models.

## How it showed

A router was listed with its true 3 a second and reloaded. It stayed at a learned 10, and dropped
two thirds of its requests.

## Cause

A router's rate was its learned limit if it had one.

## Fix

It is the lower of the two. Listing a router also forgets its learned limits, in the map too.

## Test

`tests/budget/test_configured_limits.py`.

## Cost

Not measured.
