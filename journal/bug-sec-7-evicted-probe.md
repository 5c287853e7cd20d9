# SEC-7: a caller without a certificate could evict a health probe

**Found by** a model's reading of [CRASH-5's entry](bug-crash-5-unauthenticated-callers.md). A model wrote this fix.

**Cause.** At its limit, the HTTP port closed the oldest connection of anyone, so 64 new ones within a probe's round trips closed it.

**Fix.** It closes an old connection of the host that has the most. A probe's only connection now goes only if the flood has as many source addresses as the port has connections, at least 128 at the usual limit on files, or comes from the probe's own host.

**Test.** `TestFloodClosesNoConnectionOfAnotherHost`. The bug had no script.
