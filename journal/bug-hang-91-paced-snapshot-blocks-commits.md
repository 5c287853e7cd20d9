# HANG-91: a shard that could not commit waited for a paced snapshot

**Found by** a model's run of the fleet. A model wrote this fix.

**How it showed.** A starved voter of the sale's shard had fallen behind the log during the preload, and was receiving 2 GiB. Then the leader lost power. The new leader needed that voter, and began the snapshot again. It took 138 s, in which the shard served nothing and 8.4 million requests failed.

**Cause.** Only relief could make a snapshot urgent. This one yielded to the requests of both nodes, was written in the background, and shared the sender with other shards' repairs. The receiver's disk took 4 to 53 MB/s meanwhile.

**Fix.** At each tick, a leader marks a voter's snapshot while the voters that answer and need none are no majority. Its offers carry the mark, and both ends then treat it as urgent. An older receiver ignores it.

**Tests.** `TestVotersSnapshotBecomesUrgentWhenTheMajorityNeedsIt`, `TestSnapshotIsNotPacedWhileItBlocksCommits`.

**Not shown.** The case did not recur on the fleet, so its gain there is unmeasured. The receiver had a fifth of its cores and its syncs took up to 1.6 s, which no priority changes. A change of leader still discards the snapshot's progress, which was half of it here.
