# SEC-3: results of marks grew the retry table without bound

**Found by** the model tester `permissions`: 2 GiB resident on nodes of 512 MiB. A model wrote this fix.

**Cause.** With the reserve exhausted, a write is still admitted if it frees as much as its result can take. That bound was about 570 bytes for any load, but a mark's result has up to 136 KiB.

**Fix.** A mark, a session, a restore step and a phase have no small bound, so they never get that exemption. Testing the size after the evaluation would reject a load that has applied.

**Test.** `TestLargeMarkDoesNotReplaceSmallResultInFullTable`. The script peaks at 261 MiB.

**Cost.** While a node's retry tables exceed their pool by half, imports and restores wait.
