# Tests of the open bugs of load

Each open bug needs a test that shows it. A model wrote these, and ran them on three cores of a shared machine.

| Bug | Where | Observed | Without the trigger |
|---|---|---|---|
| HANG-66 | The Go client, with mock nodes and a frozen clock | The first write left the gateway after 8.25 s | not run |
| LOAD-39 | The simulation, with `ForeignCPUShare` | 664 writes pending 6 s after the split | 4 unsplit; 2 with no starved voter |
| LOAD-40 | The simulation | 19% rejected with a timeout of 200 ms | none with 1 s |
| LOAD-41 | The Go client and the server, with a fake node | A small put timed out after 1 s | It applied beside a backlog of 16 MiB |
| LOAD-42 | Processes | 7,332 unknown from 1,000 clients | none from 20 |
| LOAD-50 | Processes; the server's pool | 65,924 unknown; no room for a get of 1 MiB | not run; room without slow readers |
| WATCH-2 | Processes | Expiries 4.8 s late at p99 | not run |
| SIZE-5 | Processes | A move took 4.6 core-seconds for each GiB | |

**What failed.**

- HANG-66 did not show in the simulation, whose selecting client lacks the Go client's limit on an attempt: the held writes never ended, so no latency was recorded.
- LOAD-52 did not show on three cores: the ratios were 1.00, 1.03 and 1.30. Its test now has the manual's nodes of eight cores, and has not run with them.
- Under `-race`, LOAD-41's client is too slow to earn a window's worth of requests in flight, and the test reports an unexpected pass.
- The first form of the surge on a busy cluster needs 14 cores, and has not run since it was restored.

**Leaks, node by node.** A node's descriptors follow its replicas, which move: 113 with 9 stores became 140 with 11, with no leak. `TestSalesLeaveNothingBehind` therefore allows eight for each store that a node gains, and counts no table that exists, because those open on demand. In two runs, no node was then more than 3 above its expected count, against a limit of about 11. In a reviewer's runs (a model's), a restarted node began with 99 descriptors, about 13 fewer than usual, and two of six runs passed by less than one descriptor. So only the first node, which never restarts, counts its sockets; the sum still has those of all.

**An acknowledged split in each replay.** A fault can lose the reply to the only split of a run of 20 s. The run now continues, with its faults, until one is acknowledged, and fails if that takes two more minutes.
