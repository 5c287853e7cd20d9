# Can a hold skip the round that confirms the time?

A model did this analysis and these runs. **The round stays.** One design without it keeps every promise about time, but it holds an election whenever the network slows suddenly, and removing the round saves no measurable CPU on the fleet.

## Problem

A leader may have been frozen together with its clocks, so a write that depends on the time first waits for [a round of pings](bug-limit-4-suspended-leader-and-slow-writer.md). On a disturbed fleet that took 12 ms beside 10 for replication, and 47 beside 48 under stress. That was read as half of a write's latency.

## The most that any design can gain

A build in which `holdWrite` holds nothing is unsafe, and bounds the gain. Each row is one pair of runs, with TLS. The local ones delay loopback by 1 ms each way through a TUN device, which gives them the fleet's rounds of 32 ms.

| With the round; without | CPU for a write, us | p50, ms | Confirmation + queue + replication, ms |
|---|---|---|---|
| The fleet, background shards of 16 MiB | 57; 57 | 45.3; 39.9 | |
| Its sale | | 38; 37 | |
| 3 nodes of 2 cores, 16 shards at 2,000/s | 41; 35 | 41.7; 35.6 | 6.5 + 0.4 + 7.3; 0.9 + 8.2 |
| 6 nodes of 1 core, 24 shards at 1,000/s | 67; 62 | 33.8; 33.5 | 5.4 + 0.3 + 5.4; 0.8 + 7.3 |

The unchanged build took 38 to 42 us in later runs of the third row, so the local gains in CPU are near the noise.

- **The round is a seventh of the latency.** The earlier figure left out the 27 ms in which a request waits for its client's batch and its node's [round](rounds.md).
- **Part of its time only moves.** All nodes read their clients at the same moment, so the first message of a round waits for a busy peer, whichever it is.
- **Its frames stay.** The heartbeats that confirm a round's reads share them. On six nodes, a write made 0.54 system calls that write, instead of 0.64.

## Designs

Only a clock that was read after the request was made rules out a freeze. With one round trip, the entry's expiry is therefore fixed before the evidence exists, and the evidence can only revoke the entry. [spec/hold.pml](../spec/README.md#a-holds-time) has the rows with a macro; the others are by reasoning.

| Design | Verdict |
|---|---|
| A recent acknowledgement carries the proof (`RECENT_READING`) | Unsafe. Even one that is read after the request may have waited in a socket through the freeze |
| The entry's own acknowledgements do (`ACKNOWLEDGEMENT_CONFIRMS`) | Unsafe. The entry has committed by then. Withholding the answer does not hide the record, or undo a purchase of an expired hold |
| The next round's appends carry the ping | Safe, but a hold then waits 32 ms instead of 6 |
| Followers refuse a stale entry (`LEADER_LOGS_AT_ONCE`) | Unsafe. The leader's own copy wins the next election |
| **And the leader logs it only once a follower has** (`ONE_ROUND_TRIP`) | Safe on three voters; see below |
| A later entry extends the expiry | Unsafe unless no log can ever hold the first entry without the second. A stale condition cannot be repaired at all |
| The expiry stays pending until a later entry names its start | Covers new holds, but not a purchase, which reads one. So a sale's rounds would still have their pings, and every hold a second write |

## Why the safe design was not built

**A delay forces an election.** A follower sees the same clocks after a freeze of 300 ms as after a delay of 300 ms, and so does the leader in each later ping while that delay lasts. It can then neither keep the entry, nor replace it in its term, because a silent follower may hold it (`REPLACE_IN_TERM`). It must end its term (`FORBID_ELECTION_WITHOUT_FAULT`). That would hit every busy shard at the start of congestion, and end its writes in flight as *unknown*. Today a slow network causes no election.

**The margin cannot prevent that.** A margin on each TTL tolerates as much delay, but makes each expiry as much later. The promised second already holds 200 ms of grace, 200 of offset between correct clocks, 500 for the round trip that ends the hold, and up to 30 of drift. That leaves 70 ms. Healthy nodes of the fleet saw round trips of 41 to 82 ms.

**It would be off when it matters.** Under stress a leader would have to return to pings, and shards with five voters always would: one follower with a slow clock could accept a stale entry, and win an election with it.

**It gains less than the bound.** The leader's sync would follow the first acknowledgement instead of overlapping it (`ANSWER_BEFORE_LEADER_SYNC`). On a disk whose sync takes as long as a round trip, little would be left.

## What would shorten it

Fetching a write's rows during the round would save the fleet's `queue` and `reading`, 1.7 ms of 38. That was not built.
