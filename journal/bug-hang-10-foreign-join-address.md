# HANG-10: one foreign join address kept a whole cluster from starting

**Found by** the model tester of `status/`, with `status/cold-start-exits-5-on-reused-join-address.sh`.

**How it showed.** A retired `--join` address served another cluster. After a power loss, every node exited 5.

**Cause.** A node refused its directory if a foreign node answered and no member did. It checks before it listens, so in a
cold start no member can answer.

**Fix.** A matching `--cluster-id` settles the question. Without it, a silent join address with which the directory last
ran counts as a possible member. `FORMATION` stores those addresses, in a field that both earlier releases ignore.
Counting every silent address would have let another cluster's disk start whenever one join address was down.

**Regression.** The first fix recognized the node's own join address by its text, so another spelling of it was always a silent
member, and disabled the check. The model tester of commands found that with `commands/own-join-address-disables-cluster-check.sh`.
Addresses are now resolved, and compared with `--advertise` and `--listen`.

**Test.** `TestForeignJoinAddressDoesNotPreventColdStart`.

**Cost.** Without `--cluster-id`, the disk of an earlier cluster on the same addresses starts if one of the others is down.
The two cases look alike, and peers still refuse it. A directory that this release has never run has no stored addresses, so
its first start is checked as before.
