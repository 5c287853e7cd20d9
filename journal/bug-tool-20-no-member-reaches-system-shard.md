# TOOL-20: an empty node failed the commands that end an outage

**Found by** a model tester who followed docs/recovery.md. A power loss had emptied the disk of the first of three endpoints, and the others
waited for `node confirm-disk`. That command and `cluster status` exited with 4, and advised `cluster init`.

**Cause.** [The first fix](bug-tool-20-endpoint-in-no-cluster.md) ranked a node in no cluster with a member that is cut off.
Without a system leader, every member is cut off, so the first endpoint stayed.

**Fix.** Any member precedes a node in no cluster. Another model tester showed that a command's second call still returned to that node,
because its check was cached. Only a member's is now.

**Test.** `TestCutOffMemberPrecedesNodeInNoCluster` fails without the fix. The tester's script passes.

**Cost.** Each call to a node in no cluster first asks all endpoints, which takes up to 1 s if one is silent.
