# TOOL-8: refusals of a full retry table are not counted

**Found by** the model tester `guards`: `guards/refusals-not-counted.sh`. A shard refused 170,923 of 300,000 writes, while `splitkv_rejections_total` stayed 0, so its alert could not fire.

**Cause.** These refusals come from the evaluator, whose responses were counted only if they applied or conflicted.

**Fix.** Every evaluated response with `REASON_OVERLOADED` counts, also one that is *unknown* because its write was in doubt. That costs an atomic addition for each refusal.

**Test.** `TestOverloadRefusalsOfEvaluationAreCounted`.
