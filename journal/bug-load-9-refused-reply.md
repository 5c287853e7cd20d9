# LOAD-9: a reply that its lane refuses for 4 s is discarded

**Found by** a model's reading, in [promise-audit.md](promise-audit.md#audits-of-the-changes-since-9ca7879). It had never been run.

**Result: no request is dropped silently, and no behavior changed.** The forwarding node's own timeout of 4 s starts before the reply exists. So it has ended the call, as unknown for a write, by the time the leader discards the reply, which it would then ignore.

On four processes, the link from a leader to a gateway was cut to 300 kB/s. Reads of 1 MB through that gateway filled the lane, which refused 1,234 sends. All 600 plain gRPC requests were answered, within 6.0 s. Of 300 increments, 99 were unknown and had applied once, and 201 were rejected and had not applied.

**Test.** `TestReplyIsDiscardedOnlyOnceItsCallHasEnded` keeps the two timeouts in that order.
