package replay

import (
	"bytes"
	"context"
	"flag"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
	"github.com/finchline/splitkv/client"
	"github.com/finchline/splitkv/internal/protocol/rpc"
	"github.com/finchline/splitkv/internal/tools/localcluster"
	"github.com/finchline/splitkv/test/harness"
	"github.com/finchline/splitkv/test/rangehistory"
)

var (
	duration     = flag.Duration("duration", 0, "how long each test injects faults")
	logDirectory = flag.String("log-directory", "", "an existing directory in which to keep the nodes' logs")
)

const (
	nodeCount   = 5
	workerCount = 192
)

func TestMain(m *testing.M) { harness.Main(m) }

type run struct {
	t            *testing.T
	cluster      *localcluster.Cluster
	images       harness.DiskImages
	clients      []*client.Client
	unaryClients []pb.KVClient
	start        time.Time
	replicaCount int
	// extraSteps are repeated beside the standard workload.
	extraSteps []func()

	lastWriteID, childCount atomic.Int64
	histories               [partitionCount]partitionHistory
	logs                    []*partitionLog // set by checkHistories
	backups                 []*clusterState
	rangeHistory            rangehistory.History

	mutex       sync.Mutex
	eventCounts map[string]int
}

func skipWithoutDuration(t *testing.T) {
	if *duration == 0 {
		t.Skip("it needs several cores, so it runs only with -duration")
	}
	t.Parallel()
}

func TestRandomFaults(t *testing.T) {
	skipWithoutDuration(t)
	for name, arguments := range map[string][]string{
		"small-memory": {"--memory-limit", "512MiB"},
		"relays":       {"--memory-limit", "1GiB", "--eager-relays"},
		"slow-disk":    {"--memory-limit", "512MiB", "--disk-throttle", "8MB"},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			r := startRun(t, localcluster.Options{NodeArguments: arguments})
			r.recordAndCheck(r.injectFault)
		})
	}
}

// upgradedSuffix extends the path of a data directory to that of the file that selects the current release.
const upgradedSuffix = ".upgraded"

// newReleaseSelector returns a binary that runs the previous release, unless that file exists.
func newReleaseSelector(t *testing.T) string {
	// The fifth argument of a node is its data directory.
	return harness.WrapBinary(t, fmt.Sprintf(`[ -e "$5%s" ] || exec '%s' "$@"`, upgradedSuffix, harness.BuildRelease(t, harness.PreviousRelease)))
}

// TestRollingUpgrade upgrades the nodes in turn, between the faults of the run's first half.
func TestRollingUpgrade(t *testing.T) {
	skipWithoutDuration(t)
	r := startRun(t, localcluster.Options{Binary: newReleaseSelector(t), NodeArguments: []string{"--disk-throttle", "16MB"}})
	upgradedCount := 0
	r.recordAndCheck(func() {
		if r.injectFault(); upgradedCount < nodeCount && time.Since(r.start) > *duration*time.Duration(upgradedCount+1)/(2*nodeCount) {
			r.logEvent("upgrade", upgradedCount)
			r.checkSteps(os.WriteFile(r.cluster.NodeDirectory(upgradedCount)+upgradedSuffix, nil, 0o600),
				r.cluster.Stop(upgradedCount), r.restartNode(upgradedCount))
			upgradedCount++
		}
	})
}

func startRun(t *testing.T, options localcluster.Options) *run {
	options.NodeCount = nodeCount
	images := harness.CreateDiskImages(t, &options)
	r := &run{t: t, cluster: harness.StartCluster(t, options), images: images, start: time.Now(), replicaCount: 3, eventCounts: map[string]int{}}
	for index, endpoint := range r.cluster.Endpoints() {
		kv, err := client.New(harness.NewContext(t), client.Config{Endpoints: r.cluster.Endpoints()})
		require.NoError(t, err)
		t.Cleanup(kv.Close)
		connection, err := rpc.Dial(endpoint, nil)
		require.NoError(t, err)
		t.Cleanup(func() { connection.Close() })
		r.clients, r.unaryClients = append(r.clients, kv), append(r.unaryClients, pb.NewKVClient(connection))
		if *logDirectory != "" {
			name := fmt.Sprintf("%s-node%d.log", filepath.Base(t.Name()), index)
			require.NoError(t, os.Link(r.cluster.LogPath(index), filepath.Join(*logDirectory, name)))
		}
	}
	return r
}

func (r *run) logEvent(name string, detail any) {
	r.t.Logf("%s (%v) %s: %v", time.Now().Format("15:04:05.000"), getTime().Round(time.Millisecond), name, detail)
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.eventCounts[name]++
}

func (r *run) recordAndCheck(injectFault func()) {
	steps := append([]func(){injectFault, r.runCommand, r.runCommand, r.takeBackup, r.splitRangePartitions}, r.extraSteps...)
	for range workerCount {
		steps = append(steps, func() {
			r.sendRequest()
			time.Sleep(rand.N(20 * time.Millisecond))
		})
	}
	r.rangeHistory.Partitions = listRangePartitions()
	steps = append(steps, slices.Repeat([]func(){r.runRangeOperation}, rangeWorkerCount)...)
	runParallel(len(steps), func(index int) {
		for r.needsMoreSteps() {
			steps[index]()
		}
	})
	// An attempt that is still in a node must end before the final scan.
	time.Sleep(5 * time.Second)
	final, start := &clusterState{markerVersions: map[writeID]uint64{}}, getTime()
	for record, err := range r.clients[0].Scan(harness.NewContext(r.t), "", "") {
		require.NoError(r.t, err)
		final.addRecord(record)
	}
	r.addState(final, "final scan", start, getTime())
	r.logEvent("final scan", getTime()-start)
	r.checkHistories(final)
	verified := map[uint64]bool{}
	require.EventuallyWithT(r.t, func(t *assert.CollectT) { r.verifyReplicas(t, verified) }, harness.Timeout, time.Second)
	r.logEvent("verified shards", len(verified))
}

// needsMoreSteps extends a run, with its faults, until a split is acknowledged, because a fault can lose each reply of a short one.
func (r *run) needsMoreSteps() bool {
	elapsed := time.Since(r.start)
	if r.t.Failed() || elapsed >= *duration+harness.Timeout {
		return false
	}
	if elapsed < *duration {
		return true
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return r.eventCounts["split"] == 0
}

func (r *run) checkHistories(final *clusterState) {
	var violations []string
	for partition := range r.histories {
		history := &r.histories[partition]
		r.logs = append(r.logs, checkPartition(history, final.markerVersions))
		violations = append(violations, r.logs[partition].violations...)
		r.eventCounts["read"] += len(history.observations) - len(r.backups) - 1
		for _, w := range history.writes {
			if r.eventCounts[string(w.outcome)]++; w.outcome == unknown && w.version != 0 {
				r.eventCounts["unknown that applied"]++
			}
		}
	}
	var err error
	r.eventCounts["range delete"], err = r.rangeHistory.Check()
	assert.NoError(r.t, err)
	r.t.Logf("counts of %s: %v", r.t.Name(), r.eventCounts)
	for _, violation := range violations[:min(len(violations), 20)] {
		r.t.Errorf("one of %d violations: %s", len(violations), violation)
	}
	for _, backup := range r.backups {
		assert.NoError(r.t, checkBackup(r.logs, backup))
	}
	for _, event := range []string{string(applied), string(conflict), "read", "split"} {
		assert.Positive(r.t, r.eventCounts[event], "count of %q", event)
	}
}

// verifyReplicas requires that each shard has replicaCount equal replicas, and neither splits nor moves.
func (r *run) verifyReplicas(t *assert.CollectT, verified map[uint64]bool) {
	ctx, cancel := context.WithTimeout(r.t.Context(), 20*time.Second)
	defer cancel()
	listing, err := r.cluster.Admin().ListShards(ctx, &pb.ListShardsRequest{})
	require.NoError(t, err)
	for _, shard := range listing.Shards {
		id := shard.Route.Shard.Id
		if verified[id] {
			continue
		}
		require.False(t, shard.Moving || shard.Split.GetState() == pb.Split_STATE_RUNNING, "%v", shard)
		response, err := r.cluster.Admin().VerifyShard(ctx, &pb.VerifyShardRequest{ShardId: id})
		require.NoError(t, err, "%v", shard)
		require.Len(t, response.Verifications, r.replicaCount)
		for _, result := range response.Verifications {
			require.Empty(t, result.Error, "%v", shard)
		}
		for _, result := range response.Verifications {
			assert.True(r.t, bytes.Equal(result.Digest, response.Verifications[0].Digest), "replicas differ: %v", response)
		}
		verified[id] = true
	}
}
