# CRASH-5: callers without a certificate blocked health checks and passed the memory limit

Found by the model tester `guards`. The handshake was one of its leads.

## How it showed

Idle connections made `/livez` time out (`guards/http-livez-blocked.sh`). Headers of 1 MB took a 512 MiB node to 750 MiB (`guards/http-unauthenticated-memory.sh`).

## Cause

The HTTP listener stopped accepting at its limit, which ignored memory, and kept the default limits of `net/http`. On the main port, TLS buffered up to 256 KiB of certificates for each connection.

## Fix

At the limit, now at most one connection for each 4 MiB, the least recently used HTTP connection is closed. Headers are limited to 16 KiB, HTTP/2 to 8 streams, and the reading of a request to 10 s. Metrics are rendered for one caller at a time. A handshake on the main port is limited to about 16 KiB. The memory script peaks at 147 MiB.

## Tests

`TestIdleConnectionsDoNotBlockHealthChecks`, `TestLargeHeaderIsRefused` and `TestOversizedHandshakeIsRefused` fail on 729ebc2.

## Cost

Larger headers and certificate chains are refused. A caller that opens half the limit of connections within one probe's round trips can still evict that probe.
