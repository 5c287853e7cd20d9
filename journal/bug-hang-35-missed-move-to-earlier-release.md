# HANG-35: a voter that missed a move to a node of 7744f2b never counted it

**Found by** the model tester of `copies/`, with `copies/missed-move-to-earlier-release.sh`. 1fdf42e introduced it.

**How it showed.** An upgraded voter was paused while its shard moved to a node of 7744f2b. The leader then failed, and the
two intact voters elected no other.

**Cause.** A node noticed a process of 7744f2b only by the pings of a shared shard, and confirmed it only in shared
shards. The guard of [LOSS-9](bug-loss-9-earlier-release-on-old-copy.md) therefore began after the leader had failed.

**Fix.** Until its disk is marked, a node also pings the other nodes that the registry lists at version 1, eight a second.
It confirms each process in all of its shards. One commit serves every guard that is older than the request.

**Safety.** The commit still follows the notice of the process, which is all that the guard's argument needs.

**Limit.** The shard still waits for its third voter if the process started after the voter was cut off, or too shortly
before to be noticed. The voter then cannot exclude that an earlier process acknowledged writes on another copy.
docs/deployment.md states that wait.

**Test.** `TestVoterThatMissedMoveToEarlierReleaseCountsIt`.

**Cost.** Those pings, and an empty entry in each local shard for each second in which they find a new process.
