# LOSS-35: a rebuilt child accepted its appointment twice

**Found by** the model tester `core`, by reading, and then shown in the simulation. It was not run on real processes. It came with the reinstatement of damaged children (b90aea7), and is in no release.

**Symptom.** Two processes of one replica led a child's first term, which lets replicas diverge as in LOSS-2.

**Cause.** A replica declined an appointment only if the parent's log held the cutover at its start. A snapshot that rebuilds a corrupt parent can reset that log. The parent then applied the cutover as if for the first time, and built its damaged child again.

**Fix.** Only a child that had no catalog record before the cutover may be appointed. If a crash lost the record, the parent's log still holds the cutover, or the rebuilt parent has recovered past it and creates the child as recovering.

**Test.** `TestRebuiltChildDeclinesAppointmentOfRebuiltParent` fails without the fix.

**Cost.** Such a child holds an election.
