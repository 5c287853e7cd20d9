# SEC-4: a truncated varint evaded the limit on a load's records

**Found by** the model tester `permissions`: one load of 30 MiB took a node to 1,243 MiB. A model wrote this fix. The row's other half concerns watch cursors.

**Cause.** The generated decoder ends a packed varint at the message's end, not the field's. It then decoded an unknown field's content as records, which the screen had counted as one element.

**Fix.** `countPackedVarints` refuses such a field, in the screen and in `DecodeLoad`. A request's other packed fields lie in messages that are charged by their whole length.

**Test.** `TestTruncatedPackedVarintIsMalformed`. The script peaks at 146 MiB.
