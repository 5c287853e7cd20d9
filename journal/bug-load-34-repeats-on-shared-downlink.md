# LOAD-34: on a slow downlink that all nodes share, clients repeat most writes (open)

**Found by** the model tester of afc3444, on real processes. Eight Go clients sent 32,000 increments, and all responses shared
600 kbit/s for 11 s. They sent 13,870 to 27,976 repeats, and up to 1,697 writes ended as unknown. Before that commit, they sent
4,395 to 28,913. No write applied twice.

**Likely cause**, not traced. The client closes a silent connection, and the budget only paces the retries after a broken one.

No fix was tried, and no test shows it.
