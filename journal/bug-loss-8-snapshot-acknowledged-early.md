# LOSS-8: a snapshot was acknowledged before it was durable

**Found by** the model tester `membership`, with `membership/snapshot-acknowledged-before-durable.sh`.

**Symptom.** A follower that was killed just after a snapshot never caught up, and its shard stopped with two voters running. By reading, it also committed its own divergent entries up to the snapshot's index.

**Cause.** `Replica.Install` reported success as soon as it had appended the record that switches the store. The leader turns that report into a `MsgAppResp`, and never lowers a match index within a term. A replica that a snapshot creates already waited for its record.

**Fix.** The report follows the record's sync.

**Tests.** `TestFollowerKilledAfterAcknowledgingSnapshotStillHoldsIt` fails on 729ebc2. In every run, the simulation now compares each acknowledgement of a snapshot with a copy of the sender's disk after a power loss.

**Cost.** A transfer ends one log sync later.
