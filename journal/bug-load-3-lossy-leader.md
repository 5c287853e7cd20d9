# LOAD-3: a node that lost 40% of its packets kept its leaderships

**Found by** the model tester `pause`: `pause/lossy-node-at-cutover.sh`.

**Symptom.** Writes paused for up to 5.5 s.

**Causes.**

- Only the node itself could call itself slow. Confirming that, telling its peers and handing over all needed round trips over the lossy links. Stray messages meanwhile restarted its followers' timers.
- A connection's loss was read after every 16 frames written. One that stalls gets few writes, so heavy loss showed late.

**Fix.** The counters are read on demand, for connections with unacknowledged writes. Each node judges its fellow voters by its own latest segments to them (`leadership/lossy_peers.go`). Followers start the existing deposal against a lossy leader at once, from their ticks, and ignore a lossy candidate's pre-votes for up to 2 s.

**Safety.** The change only starts pre-votes, waives the leader's lease and drops messages, as the deposal already did. Who may vote, and what a vote needs, are unchanged.

**What failed.** At first a follower that called itself slow took no part, as in the old deposal. The previous trial's victim still did so, and two of six trials took 1.6 and 2.3 s. Its clean link to the third voter is evidence enough.

**Results.** The script's six trials took 512 to 1,011 ms. Five with 15, 30 and 60% loss took 257 to 1,010 ms. `TestFollowersReplaceLossyLeaderWithoutItsHelp` fails without the fix, and `TestReplacesConnectionWhoseFramesAreNotAcknowledged` does not finish. `TestOneLossyLinkOrBurstDeposesNobody` guards the other side.

**Cost.** One `TCP_INFO` call for each active connection at each health reading. A deposal leaves the leader's proposed writes in doubt. A follower whose link alone is lossy ignores its leader half of the time.

A leader whose bandwidth is capped shows little loss, and has [a fix of its own](bug-load-3-capped-bandwidth.md).

## During an upgrade: open

A model tester ran four real nodes, with 1,000 writes/s and no relays. At each cutover, the leader lost 30% of its packets for 2.5 s. No write failed, was lost or was repeated.

| Nodes | Cutovers with a write over 2 s | Slowest write |
|---|---|---|
| Two of 729ebc2 | 9 of 24 | 4.6 s |
| Two of 7744f2b | 7 of 24 | 2.8 s |
| All upgraded | 0 of 24 | 1.3 s |

The cause was not traced, and no test shows it. Probably a voter of an earlier release takes no part in replacing the leader.

**Since then,** nodes older than 7502f6a are [refused](supported-releases.md). That closes the cases above that need one, whose code and tests are deleted.
