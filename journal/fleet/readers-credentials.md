# Credentials for readers

## Problem
Prometheus needed `operator.pem` to check the server, and that file has a key that can pause the fleet. The one token also sent probes.

## Options
| option | verdict |
|---|---|
| a certificate with a reader's role | still a private key, and browsers cannot easily present one |
| a second random token | every replica needs a new file |
| **a token derived from `api.token`, and the authority's certificate alone** | built. `hopfleet credentials` makes both without the authority's key, and replicas need nothing new |

The price is that the readers' token could not be replaced alone, [at first](../bugs/shared-credentials-could-not-be-revoked.md). The server looks tokens up in a table of scopes (`net/tokens.py`), so named tokens
from the store would only add rows, and a scope for commands one more value.

## Test
`tests/api/test_readers.py`, which scrapes by the settings of `deploy/prometheus.yml`. Prometheus itself was not run.
