# LIMIT-3: three old disks go undetected (open)

**Found by** the model that listed the promises: docs/guarantees.md assumes that they do not happen.

**How it shows.** In each simulation below, a read misses an acknowledged write. None was run on real processes.

## A virtual machine restored with its memory: no fix is possible

`TestKnownBugMachineRestoredWithItsMemoryLosesWrite` restores the disk and the detector; the process starts anew.

Voter C is cut off. In one run, leader A and voter B commit a write, A fails, and B returns to a snapshot from before
the write. In another, there is no write, B is only suspended for the same time, and A fails. When C reconnects, B and
C have the same memory, disks, clocks and messages in both runs. In the second they must serve, as a majority of intact
voters. So they serve in the first too. Only evidence from outside the machines could separate the runs, such as a
hypervisor's generation ID, or else acknowledging on all three voters, which tolerates no failure.

## A one-node copy without `--join`: no fix is possible

`TestKnownBugOneNodeCopyWithoutJoinAddressServesAlone`.

The copy's disk, flags and machine name no other node, and no message reaches it. That is exactly the state of a
one-node cluster that restarts, which must serve. Only giving up unattended restarts of such clusters would exclude it.

## An old copy beside replicas that never heard from the newer one: not attempted

`TestKnownBugOldCopyElectsReplicaThatNeverHeardFromNewerCopy`.

**Cause.** A node learns a peer's disk epoch only from that peer. The newer copy told a majority of the voters of its
time, and a move then replaced one of them with a node that it could not reach.

No such argument holds here. A leader could send the voters' epochs to a learner, and promote it only once they are
durable there. That changes the protocol of moves.
