# LOSS-10: an upgraded directory was trusted after 7744f2b ran on its older copy

**Found by** the model tester of `upgrade/`, with `upgrade/upgraded-directory-trusted-after-old-release-ran.sh`.

**How it showed.** The disks were marked, and the cluster version was 1. A node ran 7744f2b on its copy from before the
upgrade, and acknowledged a write. Its upgraded directory then returned and voted at once. A seat was held twice.

**Cause.** `checkDisk` trusted the rollback detector once this directory was marked. The mark keeps 7744f2b from this
copy only, and 7744f2b updates neither the detector nor the peers' epochs.

**Fix.** A node trusts its detector only if its saved directory state has cluster version 2. That version proves that
every node's disk is marked, and such a node [refuses 7744f2b](bug-loss-9-earlier-release-on-old-copy.md). The process that
saved it had recovered at its start, so whatever 7744f2b acknowledged precedes that recovery.

Peers on 729ebc2 do not refuse 7744f2b. So a file of format 1 for the directory's path also makes the node recover.

The report suggested that peers raise a node's stored epoch when it announces none. That misses a peer which was cut off
meanwhile, because 7744f2b can recover through the leader alone.

**Tests.** `TestMarkedDiskRecoversUntilClusterVersionRises`, `TestEachReleaseInvalidatesTheDetectorOfTheOther`.

**Cost.** A restart between the mark and the saved version counts as a reboot.
