# LOSS-44: an import replaced a record of another import

**Found by** the model tester `rows`, with `rows/other-import-shares-tag.sh`, as a regression of the fix of [LOSS-38](bug-loss-38-repeated-import-keeps-superseded-line.md).

**Symptom.** Two inputs had the same first record. The first wrote "sold". The second had "sold" and then "free" for that key. Without `--overwrite`, it replaced the record and exited with 0.

**Cause.** An import took a record for its own if the version's tag matched, and the tag was a hash of the input's first record.

**Fix.** An import owns only records of loads that it sent, in this run or in one with the same checkpoint. The tag now derives from the random session ID. It only tells a load whose outcome is unknown from a later write of equal content.

**Test.** `TestImportKeepsRecordOfImportWithSamePrefix` fails without the fix.

**Cost.** LOSS-38 was open again, until a later fix let an import own the records of its unfinished runs. Writes outside imports still skip one version in 16.

**Limit.** A resumed import mistakes a record for its own if its load's outcome is unknown, no receipt disproves that load, and another import has since written equal content with the same tag. Two imports have the same tag with probability 2^-16.
