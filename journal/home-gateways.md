# Home gateways, and "slow is not dead"

This replaces [relays](relays.md) and the probes of [the client](client-retries.md).
