# LOSS-56: a TTL outside the home started at the prepare

**Found by** two model testers, `transactions` and `audit`, independently. With no fault, one seat of a 3 s hold lasted 0.2 s while the seat in the home lasted 3.2 s.

**Cause.** A prepare computed the expiry and stored it in its lock. Any wait before the commit, for a lock or an election, shortened the TTL.

**Fix.** From cluster version 4, a lock stores the TTL. The commit passes the clock gate and stores its TTL base in the decision. The version and the commit's times travel as one `pb.TxnCommit` to releases, backups and the archive's replay. The home completes the expiry in the records of gets. A new leader whose table has such a lock gates its conditional writes, because the release will write a TTL without passing the gate.

**Rejected.** The later of the two expiries, and counting from the release: the seats of one hold would still expire apart.

**Tests.** `TestTTLsOfTransactionCountFromItsCommit`, `TestCommitStoresTTLBaseOfParticipant`, and `TestBackupEqualsStateAfterReleases` for backups.

**Cost.** A commit without a TTL or an idempotency key of its own now waits for one round of pings if a participant sets a TTL. Until an upgrade has finished, prepares keep the old rule.
