# CRASH-25: a lagging node passes its memory limit as its disk runs low

A model found it with the load of [HANG-82](bug-hang-82-backlog-fills-disk.md). It is open, and no fix was tried.

| Build | Peak resident size of a node of 512 MiB, in each run |
|---|---|
| Before LOAD-51's fix | 956 and 563 MiB |
| With CRASH-24's fix | 420 MiB until it failed to restart, and 884 MiB |
| With HANG-82's fix | 477, 547 and 400 MiB |

The runs differed in disk size and duration. With a large disk, the peak was 390 MiB.

**Lead.** One heap profile of the first build had 117 MB under `shrinkSegment`, which holds a whole segment and an output that grows by `append`, and 92 MB in received frames. No profile caught a peak of the later builds.
