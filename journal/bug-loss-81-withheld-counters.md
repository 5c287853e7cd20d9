# LOSS-81: overlapping bounded increments returned values of no serial order

**Found by** a model's review of docs/transactions.md, which only warned of it. Two checkouts could get the same ticket number.

**Cause.** A reservation returned the stored value plus all other reservations, which could still abort. Even the first reservation's value is not exact: a later one can commit first, and the first one's home can then read what that wrote.

**Options.** Three nodes and the driver on four cores of a shared machine, on tmpfs: `bench onsale --mix checkout-one-counter --rate 4000 --request-timeout 2s`, three alternating runs of 6 s.

| Design | Checkouts/s | p50, ms | p99, ms | Values |
|---|---|---|---|---|
| v0.5.0: always reserve | 4,022 to 4,025 | 6.8, 5.4, 5.5 | 21, 22, 13 | wrong |
| Always take an exclusive lock | 173, 167, 208; the rest failed | 1,500 | 2,007 | exact |
| Counter first, so that it is in the home (a changed bench) | 4,025 to 4,027 | 5.5, 5.3, 4.8 | 17, 12, 11 | exact |
| **Reserve only a contended counter, and withhold its value** | 4,024 to 4,025 | 5.8, 5.7, 5.1 | 18, 14, 12 | exact or absent |

Choosing the counter as the home automatically would move the stored result, so a repeat across the upgrade would apply twice. Always withholding would take the value from every program without contention too. So the manual advises the third design where a value is needed, and the fourth is the default.

**Fix.** An increment excludes all others, since [HANG-76](bug-hang-76-exact-reservations.md) only for as long as it can commit. Once two attempts have met the same lock, the leader reserves that counter's increments until a second after the last overlap. The home ends the result's `counters` before the first reserved one, and stores it so. A shorter list needs no new field, and no client, however old, can take it for a number; a sentinel could be. An increment is not reserved if an unbounded one follows it, whose value v0.5.0 promised. Results are complete until cluster version 4, because an old leader reserves without contention.

**Tests.** `TestOverlappingIncrementsReturnOnlyExactValues`, `TestCountersEndBeforeFirstReservedIncrement` and `TestIncrementBeforeExactOneWaitsForReservations`. The fault tests now check every value that a result holds. So does an adapted copy of the `audit` tester's checker: three histories with faults and hot counters, of 115,000 operations, had 17,305 exact values of bounded increments across partitions, 3,395 withheld ones, and no violation. It finds cycles and wrong values in v0.5.0 within 25 s.

**Cost.** Warm counters wait for each other until they count as contended. With `--mix checkout --rate 4000`, p50 was 9.3, 8.6, 8.4 ms against 9.2, 7.9, 8.4 for v0.5.0, and p99 26, 24, 28 ms against 23, 15, 17. Three later runs, with the other changes to transactions since v0.5.0, gave p50 9.2, 9.4, 7.4 ms against 8.8, 8.6, 8.8; p99 21, 21, 28 ms against 27, 18, 23; and 401, 426, 480 us of CPU for each checkout against 409, 405, 371. A program that indexes `Counters` for a contended bounded increment must check the length. A hot counter before an unbounded increment takes the rate of an exclusive lock: of 300 such checkouts a second, 30% failed after up to 1.9 s, where v0.5.0 failed none and took at most 20 ms. Those are single runs of a model's review, on four cores of a shared machine. `counters` cannot have a gap, so the alternative is to withhold a value that v0.5.0 promised.

## Replaced

Withholding broke programs of v0.5.0, and an exact reservation came to depend on clocks. No value is withheld any more: [the counter's partition decides](home-of-a-counter.md). The tests named above went with that design, except for the first, which now requires every value.
