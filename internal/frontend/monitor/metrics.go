package monitor

import (
	"cmp"
	"maps"
	"math"
	"strconv"
	"strings"

	"github.com/prometheus/client_golang/prometheus"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
	"github.com/finchline/splitkv/internal/base/buildinfo"
	"github.com/finchline/splitkv/internal/base/histogram"
	"github.com/finchline/splitkv/internal/node"
)

// collector reads the process's own counters at each scrape, so that nothing
// on the request path depends on Prometheus. No label holds a key.
type collector struct{ Options }

// Describe sends nothing, which lets the set of metrics vary between scrapes.
func (collector) Describe(chan<- *prometheus.Desc) {}

func (c collector) Collect(metrics chan<- prometheus.Metric) {
	out := emitter{metrics: metrics}
	out.withLabel("version", buildinfo.GetVersion()).emitGauge("build_info", "Always 1; the label is the version.", 1)
	if c.Credentials != nil {
		out.emitGauge("certificate_expiry_timestamp_seconds", "When the first certificate of the node's chain expires.",
			float64(c.Credentials.GetExpiry().Unix()))
	}
	out.emitCounter("dropped_log_lines_total", "Log lines that a blocked or closed standard error did not accept.",
		float64(c.LogSink.CountDroppedLines()))
	c.collectConnections(out)
	c.collectBudget(out)
	started, err := c.GetNode()
	if err != nil {
		return
	}
	stats := started.Stats()
	collectRequests(out, stats)
	started.VisitLatencyHistograms(out.emitOperation)
	collectReplicas(out, stats, started.GetLoad(), len(started.ListUnavailable()))
	collectStorage(out, stats)
	collectTransactions(out, started.GetTxnStats())
	out.emitGauge("backup_capture_bytes", "Size of the files kept for running or interrupted backups; live stores may share them.",
		float64(started.Captures().GetByteCount()))
	archive := started.GetArchiveStatus()
	out.emitGauge("archive_lag_seconds", "Age of the latest time to which all shards that this node leads can be restored; 0 without an archive.",
		archive.GetLagSeconds())
	out.emitCounter("archive_uploaded_bytes_total", "Bytes of log and bases written to the running archive.", float64(archive.GetUploadedBytes()))
	for _, status := range stats.Leaders {
		collectShard(out.withLabel("shard", strconv.FormatUint(status.Route.Shard.Id, 10)), status)
	}
}

func (c collector) collectBudget(out emitter) {
	out.emitGauge("memory_limit_bytes", "The memory that the node divides among its parts.", float64(c.Budget.Limits.MemoryBytes))
	for name, pool := range c.Budget.ListPools() {
		out := out.withLabel("pool", name)
		usedBytes, limitBytes := pool.GetUsage()
		out.emitGauge("memory_pool_used_bytes", "Memory that a pool's users hold.", float64(usedBytes))
		out.emitGauge("memory_pool_limit_bytes", "A pool's share of the node's memory.", float64(limitBytes))
	}
}

func (c collector) collectConnections(out emitter) {
	stats := c.Server.Stats()
	out.emitGauge("client_streams", "Open KV streams, over frames or gRPC.", float64(stats.StreamCount))
	out.emitGauge("connections", "Accepted connections, of clients and of other nodes.", float64(stats.ConnectionCount))
	out.emitGauge("connection_limit", "The most connections that open files and memory allow.", float64(stats.ConnectionLimit))
	out.emitCounter("evicted_connections_total", "Connections closed to free descriptors or memory.",
		float64(stats.EvictedConnectionCount))
	out.emitCounter("refused_connections_total", "Failed TLS and frame handshakes.", float64(stats.RefusedConnectionCount))
	out.emitCounter("denied_calls_total", "Calls and requests that the caller's role or prefixes forbid.", float64(stats.DeniedCallCount))
	out.emitHistogram("request_duration_seconds", "Time from reading a client's request to having every response of its batch.",
		stats.RequestDurations)
	out.emitHistogram("request_transit_seconds", "Round trip through the network and the sockets of a Go client, until its request is read.", stats.Transits)
	for _, lane := range c.Transport.Stats() {
		out := out.withLabel("lane", lane.Lane)
		out.emitGauge("peer_connections", "Open connections to other nodes.", float64(lane.ConnectionCount))
		out.emitCounter("peer_sent_messages_total", "Messages written to other nodes.", float64(lane.SentMessageCount))
		out.emitCounter("peer_sent_bytes_total", "Bytes of messages written to other nodes.", float64(lane.SentBytes))
		out.emitCounter("peer_dropped_messages_total", "Messages not sent because the peer was down or its queue full.",
			float64(lane.DroppedMessageCount))
		out.emitCounter("peer_failures_total", "Times that a peer became unreachable.", float64(lane.FailureCount))
	}
}

func collectRequests(out emitter, stats node.Stats) {
	counters := stats.Counters
	out.emitCounter("applied_writes_total", "Writes applied by this node as leader.", float64(counters.AppliedWrites.Load()))
	out.emitCounter("conflicts_total", "Writes whose condition failed.", float64(counters.Conflicts.Load()))
	out.emitCounter("reads_total", "Read requests served by this node.", float64(counters.Reads.Load()))
	out.emitCounter("follower_reads_total", "Read requests served by this node as follower.", float64(counters.FollowerReads.Load()))
	out.emitCounter("rejections_total", "Requests that admission control refused.", float64(counters.Rejections.Load()))
	out.emitGauge("advised_relays", "Nodes through which this one tells clients of v0.4.0 to send.", float64(stats.AdvisedRelayCount))
	out.emitCounter("forwarded_requests_total", "Requests sent on to another node.", float64(stats.ForwardedCount))
	out.emitCounter("redirects_total", "Requests whose sender's route was stale.", float64(stats.RedirectCount))
}

func collectReplicas(out emitter, stats node.Stats, load *pb.NodeLoad, unavailableCount int) {
	counters := stats.Counters
	out.emitGauge("replicas", "Replicas on this node.", float64(load.ReplicaCount))
	out.emitGauge("leaders", "Shards that this node leads.", float64(load.LeaderCount))
	out.emitGauge("leaderless_replicas", "Replicas that know no leader, or lead without a reachable majority.",
		float64(stats.LeaderlessCount))
	out.emitGauge("unavailable_replicas", "Replicas that are recovering or damaged, or lack space for a snapshot.",
		float64(unavailableCount))
	collectHealth(out, stats.Leaders, load)
	out.emitGauge("splitting_replicas", "Replicas in a running split.", float64(stats.SplittingCount))
	out.emitCounter("raft_proposals_total", "Log entries proposed; one entry carries many writes.",
		float64(counters.Proposals.Load()))
	out.emitCounter("raft_campaigns_total", "Elections started.", float64(counters.Campaigns.Load()))
	out.emitCounter("raft_terms_led_total", "Times that a replica became leader.", float64(counters.TermsLed.Load()))
	out.emitCounter("splits_completed_total", "Cutovers applied by this node's replicas.",
		float64(counters.CompletedSplits.Load()))
	out.emitCounter("splits_aborted_total", "Aborts applied by this node's replicas.", float64(counters.AbortedSplits.Load()))
	out.emitHistogram("cutover_pause_seconds",
		"Time from a parent's last evaluation until a child's first leader, on this node, serves.", counters.CutoverPauses.Read())
	out.emitGauge("disk_free_bytes", "Free space of the data directory's file system.", float64(load.DiskFreeBytes))
	out.emitGauge("disk_size_bytes", "Size of the data directory's file system.", float64(load.DiskTotalBytes))
	out.emitGauge("storage_pressure_ratio", "0 when flushes and compactions keep up; 1 when they stop writes.",
		load.StoragePressure)
	collectSignals(out, load)
}

func collectSignals(out emitter, load *pb.NodeLoad) {
	for resource, seconds := range map[pb.Resource]float64{
		pb.Resource_RESOURCE_CPU: load.CpuWaitSeconds, pb.Resource_RESOURCE_DISK: load.DiskWaitSeconds,
		pb.Resource_RESOURCE_NETWORK: load.QueueingDelaySeconds,
	} {
		out.withResource(resource).emitGauge("resource_wait_seconds", "How long work has recently waited for a resource.", seconds)
	}
	out.emitGauge("disk_utilization_ratio", "Share of the disk's bandwidth that writes need; 0 while that is unknown.", load.DiskUtilization)
	out.emitSaturation("saturated", "1 while the node's work saturates a resource.", load.SaturatedResource)
}

func (e emitter) emitSaturation(name, help string, resource pb.Resource) {
	if resource == pb.Resource_RESOURCE_UNSPECIFIED {
		e.withLabel("resource", "none").emitGauge(name, help, 0)
	} else {
		e.withResource(resource).emitGauge(name, help, 1)
	}
}

func (e emitter) withResource(resource pb.Resource) emitter {
	return e.withLabel("resource", strings.ToLower(strings.TrimPrefix(resource.String(), "RESOURCE_")))
}

func collectStorage(out emitter, stats node.Stats) {
	storage := stats.Storage
	out.emitGauge("log_size_bytes", "Size of the Raft log on disk.", float64(stats.LogBytes))
	out.emitCounter("log_holds_dropped_total", "Holds on the Raft log that exceeded a limit.", float64(stats.Counters.DroppedLogHolds.Load()))
	out.emitCounter("log_written_bytes_total", "Bytes appended to the Raft log.", float64(stats.Log.WrittenBytes))
	out.emitHistogram("log_sync_duration_seconds", "Time to make one batch of the Raft log durable.", stats.Log.SyncDurations)
	out.emitGauge("memtable_bytes", "Applied writes that wait in memory for a flush.", float64(storage.MemoryTableBytes))
	out.emitCounter("flushed_bytes_total", "Bytes written by flushes.", float64(storage.FlushedBytes))
	out.emitCounter("compacted_bytes_total", "Bytes written by compactions.", float64(storage.CompactedBytes))
	out.emitGauge("running_compactions", "Compactions in progress.", float64(storage.RunningCompactionCount))
	out.emitCounter("scrub_read_bytes_total", "Bytes that the scrub has verified.", float64(stats.Scrub.ReadBytes))
	out.emitCounter("scrub_damaged_files_total", "Tables and log segments in which the scrub has found damage.", float64(stats.Scrub.DamagedFileCount))
	out.emitGauge("scrub_age_ratio", "Time since the last complete scrub or the start, over --scrub-interval.", float64(stats.Scrub.Age)/float64(stats.Scrub.Interval))
	emitCache := func(name string, size int64, hitCount, missCount uint64) {
		out := out.withLabel("cache", name)
		out.emitGauge("cache_bytes", "Memory that a cache holds.", float64(size))
		out.emitCounter("cache_hits_total", "Look-ups that a cache answered.", float64(hitCount))
		out.emitCounter("cache_misses_total", "Look-ups that a cache could not answer.", float64(missCount))
	}
	emitCache("row", storage.RowCacheBytes, storage.RowCacheHitCount, storage.RowCacheMissCount)
	emitCache("block", storage.BlockCacheBytes, storage.BlockCacheHitCount, storage.BlockCacheMissCount)
	index := storage.TableIndex
	emitCache("table_index", index.ByteCount, index.HitCount, index.MissCount)
	out.emitGauge("table_index_limit_bytes", "Memory for the filters and block indexes of table files.", float64(index.MaxBytes))
	out.emitGauge("table_index_required_bytes", "Memory that would hold all filters and block indexes.", float64(index.RequiredBytes))
	shortValue := 0.0
	if index.IsShort {
		shortValue = 1
	}
	out.emitGauge("table_index_memory_short", "1 while many lookups read filters or block indexes that do not fit in memory.", shortValue)
}

// collectShard runs on the shard's leader only, so each shard has one series in the cluster.
func collectShard(out emitter, status *pb.ShardStatus) {
	load := status.Load
	out.emitGauge("shard_writes_per_second", "A shard's recent write rate.", load.GetWritesPerSecond())
	out.emitGauge("shard_reads_per_second", "A shard's recent read rate.", load.GetReadsPerSecond())
	out.emitGauge("shard_size_bytes", "Size of the leader's store.", float64(load.GetDiskBytes()))
	out.emitGauge("shard_ordered_step_wait_seconds", "Mean wait for the task that orders a shard's requests.", load.GetOrderedStepWaitSeconds())
	out.emitSaturation("shard_saturated", "1 while a shard's load saturates a resource.", load.GetSaturatedResource())
	hottestShare := 0.0
	for _, hot := range load.GetHotPartitions() {
		hottestShare = max(hottestShare, hot.Share)
	}
	out.emitGauge("shard_hottest_partition_ratio", "Share of a shard's requests that go to its hottest partition.", hottestShare)
	for _, progress := range status.SplitProgress {
		out := out.withLabel("node", strconv.FormatUint(progress.NodeId, 10))
		out.emitGauge("split_phase", "A replica's phase: 1 cut, 2 replay, 3 ready, 4 dropped, 5 cut over.",
			float64(progress.Phase))
		out.emitGauge("split_backlog_bytes", "Changes that a replica has yet to replay.", float64(progress.BacklogBytes))
		out.emitGauge("split_arrival_bytes_per_second", "Rate at which changes enter the buffer.",
			float64(progress.ArrivalBytesPerSecond))
		out.emitGauge("split_replay_bytes_per_second", "Rate at which changes reach the children.",
			float64(progress.ReplayBytesPerSecond))
		out.emitGauge("split_buffer_time_to_cap_seconds", "Time until a replica's change buffer reaches its cap.",
			*cmp.Or(progress.SecondsUntilCap, new(math.Inf(1))))
		out.emitGauge("split_buffer_memory_bytes", "Memory of a replica's change buffer.", float64(progress.BufferMemoryBytes))
		out.emitGauge("split_buffer_disk_bytes", "Disk space that counts against a replica's change buffer cap.",
			float64(progress.BufferDiskBytes))
	}
}

// emitter sends metrics with a fixed set of labels.
type emitter struct {
	metrics chan<- prometheus.Metric
	labels  prometheus.Labels
}

func (e emitter) withLabel(name, value string) emitter {
	labels := prometheus.Labels{name: value}
	maps.Copy(labels, e.labels)
	return emitter{e.metrics, labels}
}

func (e emitter) newDescriptor(name, help string) *prometheus.Desc {
	return prometheus.NewDesc("splitkv_"+name, help, nil, e.labels)
}

func (e emitter) emitGauge(name, help string, value float64) {
	e.metrics <- prometheus.MustNewConstMetric(e.newDescriptor(name, help), prometheus.GaugeValue, value)
}

func (e emitter) emitCounter(name, help string, value float64) {
	e.metrics <- prometheus.MustNewConstMetric(e.newDescriptor(name, help), prometheus.CounterValue, value)
}

func (e emitter) emitHistogram(name, help string, reading histogram.Reading) {
	e.metrics <- prometheus.MustNewConstHistogram(e.newDescriptor(name, help), reading.Count, reading.Seconds, reading.Buckets)
}
