# HANG-45: a reinstated parent kept its second child down

**Found by** the model tester `recorder`, with `recorder/reinstated-parent-blocks-second-child.sh`. It came with fed47c4, and is in no release.

**How it showed.** Of two voters, one ran 7744f2b. The other got one child by snapshot while its parent was unreadable. The parent returned and
won its election, and the second child never served.

**Cause.** The parent [withholds the commit entry](bug-loss-45-old-copy-is-appointed-again.md) once the node holds a child, so it never froze.
The node refused the other child's snapshot until it did.

**Fix.** A parent that withholds the entry no longer blocks a snapshot. The refusal only keeps a node from holding a child and then sending that entry.

**Test.** `TestReinstatedParentAcceptsSnapshotOfSecondChild` fails on 3 of 3 seeds without the fix. The script passes 6 of 6 trials.

**Cost.** Such a node may copy a child that it could have cut under the other voter's leadership.
