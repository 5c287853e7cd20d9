# TOOL-22: `shard verify` showed 0 records for replicas on 7744f2b

**Found by** a model tester of the operator's tools. During an upgrade, three equal replicas showed 1, 0 and 0 records. The verdict was right.

**Cause.** 7744f2b does not count records, and the command printed the unset field.

**Fix.** The table shows `-` for a replica that has rows and reports no record.

**Test.** `TestMissingRecordCountIsNotShownAsZero` fails without the fix. The tester's script passes.

**Cost.** A replica whose rows have all expired shows `-` too. Making the field optional would change its type in the Go API.
