# LOSS-24: pending children skipped the sole voter's wait

**Found by** the model tester of `core/`, with `core/pending-children-skip-sole-voter-check.sh`.

**How it showed.** A one-node cluster stopped just after a split, and a copy of it grew to three nodes elsewhere. The
original then started with `--join`, and its children served at once. A seat was held twice.

**Cause.** `checkSoleVoters` made only the replicas recover whose stores start-up had opened. A pending child starts later,
from the replay of its parent's cutover, which leaves its record unchanged.

**Fix.** The check covers every catalog record that is no tombstone, as a new disk epoch does.

**Test.** `TestPendingChildrenOfSoleVoterWaitForJoinAddresses`.

**Cost.** Such children wait for the other nodes, like every other sole voter.
