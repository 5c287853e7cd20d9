# LOAD-59: two seconds of starvation on its target cancelled a repair

**Found by** the model tester of limits. A model wrote this fix.

**How it showed.** A copy was limited to 8 MB/s, and each spare node's core ran another job for 2 s in 12. Placement cancelled the repair once and twice in two runs, at 35 to 45%, and it took 85 s instead of about 50.

**Cause.** Any move below 32 MiB/s is overdue, and one report of a starved target then sufficed.

**Fix.** The target must have been starved for 10 s, as for relief.

**Test.** `TestOverdueRepairOutlastsShortStarvationOfItsTarget`. The tester's script passed in one run, whose repair took 45 s.

**Cost.** A repair leaves a target that stays starved up to 10 s later.
