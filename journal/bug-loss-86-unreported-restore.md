# LOSS-86: a virtual machine that resumes from a snapshot, without `/dev/vmclock0`

**Found by** a model that compared the journal with the known issues. It stays open.

**How it shows.** Voter C is cut off. A and B commit a write, A fails, and B returns to a snapshot of its memory. B and C then serve without the write. `TestKnownBugUnreportedRestoreBesideUninformedVoter` reads the old value.
One case of `TestResumedLeaderDiscardsItsUncommittedEntries`, "peer sees no disconnection", also lost its write on 1 of 400 seeds, both before and after the [changes to time](stale-time.md). A model reviewer traced it to the test: it gave the peers 1 ms to learn of the new connection, and the simulated scheduler let the first append overtake that task. The transport reports a connection before it reads from it. The test now waits too, and passes on 1,000 seeds.

**The argument.** Another model checked [the proof](bug-limit-3-undetected-old-disks.md#what-no-node-can-detect) that B and C cannot tell this from a suspension of B, and tried to get around it. It holds.

| Attempt | Why it fails |
|---|---|
| Treat a suspension, which C's clock reveals, as a reboot | B would wait for A, so a shard with a majority would stop after every suspension or clock step beside a silent voter. A hypervisor may also correct the clock |
| Ask a node outside the shard, or the archive | It has evidence only if it heard of the write before the acknowledgement, which adds a round trip to every write, and it can be cut off like C |
| Watch the kernel's random generator, which VMGenID reseeds | That happens after the process has resumed, and the generator also reseeds by itself |
| Refuse to start in a virtual machine without the device | Most have none, and are never resumed from a snapshot |

**What is reported.** When A returns, B logs an error that a newer copy has run. The node now also warns at its start if the kernel has the device, but the node cannot open it. That was silent in a container, and had the level of information otherwise.

**The deployment files.** The systemd unit has the device through its udev rule. Kubernetes lets [only a privileged container](https://github.com/kubernetes/kubernetes/issues/79090) open a device from a `hostPath`, and a pod that names a missing device does not start.
So it cannot be the default, and `deploy/kubernetes/vmclock.yaml` is a patch. `kubectl kustomize` accepts it; no kubelet has run it.
