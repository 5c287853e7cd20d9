# Readiness, shared names and certificate renewal

Four faults of ordinary deployments, each of which Kubernetes would meet in its first week.

## OPS-2: `/readyz` passed before a node had caught up

A rolling restart that trusted it paused a shard for 11.8 s. With the check `caught_up`, the first put after the next stop took 30 ms in the same scenario (400 MiB missed, disk capped at 30 MB/s).

| Option | Result |
|---|---|
| Only the node's own list of replicas that cannot vote | Not built. A replica with an intact disk can vote while it is minutes behind, and only its leader knows the lag |
| Ask the leaders, at each probe | A shard without a leader takes 3 s to time out, and a probe has 1 s |
| Ask in the background, started by a probe, and keep each shard's pass | Chosen. Under load, thousands of shards are never all current at one moment |

A node that restarts while cut off sees no leader at all. If that made the check pass for good, it would be ready as soon as the network returned. So the pass is final only once a leader has answered, and two rounds have missed the others.

## OPS-3: a name for several nodes

Rotating the first address of each dial would have fixed joins, but not `cluster init`, which must reach every node. So a name is expanded into endpoints of the form `host:port@ip`, which keep the host for TLS. Only the larger address family counts, or `localhost` would be two nodes. `init` leaves a name whole if exactly one node advertises it, as a host with two interfaces does.

## OPS-7: connections were cut when a replaced certificate expired

| Option | Result |
|---|---|
| Do not cut for the node's own old certificate | Peers still cut, and so does a renewed client certificate |
| gRPC's `MaxConnectionAge` | One age for all connections, so it misses a late renewal |
| A `grpc.Server` for each expiry time, stopped gracefully | 256 worker goroutines each, and one for each client certificate |
| Insert a GOAWAY between gRPC's frames | Chosen. It costs a parse of each frame header that is written |

Peers use the close that an idle connection already had, which loses no message. A connection is drained at half its remaining time, at most a minute ahead, so its successors meet even a renewal in the last seconds.

## OPS-11: compression and keepalives

A node reads gRPC messages itself, to charge them before they are allocated. A compressed one is therefore decompressed twice: once to measure it, and once into memory that has been charged. Responses stay uncompressed, because gRPC's compressed copy would escape the accounting of unsent bytes.

## The manifests

| Question | Options | Choice |
|---|---|---|
| Zones | A StatefulSet for each zone knows its label, but one `kubectl apply` would restart a pod of each at once, and no disruption budget limits a rollout | One StatefulSet, with the pod's zone label. An init container fails without that label, because an empty `--zone` would silently ignore zones |
| OPS-6: a new pod's `/dev/shm` is empty | Keeping the detector on the data volume would restore it together with an old disk, which it exists to notice | A directory in the host's `/dev/shm`. With the mount removed from the manifest, `TestStatefulSet` gets no write in a minute while a zone is down |
| Start-up | `OrderedReady` waits for the first pod, which has no majority | `Parallel` |
| `--dead-node-timeout` | At 30 s, a slow image pull would start a rebuild of the whole node | 3 minutes; not measured |

What was run, without a container engine: kube-apiserver, the controllers and the scheduler of 1.34.3 accepted the manifests with strict validation, spread six pods over three zones of unequal size, and refused a second eviction. BuildKit's parser and linter accepted the Dockerfile, and its build command was run. `TestStatefulSet` covers `init`, a rolling update under writes, a zone outage, a cold start on new addresses and a new pod.

What was not: the image's build, a kubelet (so the init container, the volumes' permissions and the probes' timing), cluster DNS, and a rollout by the StatefulSet controller.
