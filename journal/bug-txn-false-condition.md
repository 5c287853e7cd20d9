# A false condition in txn was silently unconditional

**Found by** a model tester, and shown by `outcomes/false-condition-is-ignored.sh`.

**Symptom.** A put with `"if_present": false` replaced another cart's hold.

**Cause.** False was decoded like an omitted field.

**Fix.** It is refused, unless the opposite field is true.

**Test.** `TestParseTxnRefusesFalseCondition`, which fails without the fix.

**Cost.** A script that writes false for no condition must omit the field.
