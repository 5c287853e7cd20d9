// Package operations_test drives real node processes through the command line, as an operator would.
package operations_test

import (
	"bytes"
	"context"
	"fmt"
	"math/rand/v2"
	"os"
	"strconv"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"
	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/proto"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
	"github.com/finchline/splitkv/client"
	"github.com/finchline/splitkv/internal/base/ids"
	"github.com/finchline/splitkv/internal/tools/localcluster"
	"github.com/finchline/splitkv/test/harness"
)

// The documented exit codes.
const (
	exitFailure          = 1
	exitUsage            = 3
	exitUnavailable      = 4
	exitConflict         = 5
	exitNotFound         = 6
	exitUnknown          = 7
	exitSplitAborted     = 8
	exitPermissionDenied = 10
)

// firstShard is the ID of a new cluster's first user shard.
const firstShard = "2"

func TestMain(m *testing.M) { harness.Main(m) }

type testCluster struct {
	*localcluster.Cluster
	t *testing.T
}

func startCluster(t *testing.T, options localcluster.Options) testCluster {
	t.Helper()
	return testCluster{harness.StartCluster(t, options), t}
}

func (c testCluster) run(arguments ...string) harness.Result {
	c.t.Helper()
	return harness.RunOn(c.t, c.Cluster, arguments...)
}

func (c testCluster) mustRun(arguments ...string) string {
	c.t.Helper()
	return c.run(arguments...).RequireSuccess(c.t)
}

// pauseAndWait returns once the nodes have stopped. SIGSTOP takes effect only when one thread has received it.
func (c testCluster) pauseAndWait(indexes ...int) {
	c.t.Helper()
	for _, index := range indexes {
		require.NoError(c.t, c.Pause(index))
	}
	for _, index := range indexes {
		require.Eventually(c.t, func() bool {
			stat, _ := os.ReadFile(fmt.Sprintf("/proc/%d/stat", c.GetProcessID(index)))
			return bytes.Contains(stat, []byte(") T "))
		}, harness.Timeout, time.Millisecond, "node %d has not stopped", index)
	}
}

// runOnNode runs a command through one node alone.
func (c testCluster) runOnNode(index int, arguments ...string) harness.Result {
	c.t.Helper()
	return harness.Run(c.t, append(arguments, "--endpoints", c.Endpoints()[index])...)
}

// decode parses the output of a successful command that ran with --output json.
func decode[M proto.Message](t *testing.T, message M, result harness.Result) M {
	t.Helper()
	require.NoError(t, protojson.Unmarshal([]byte(result.RequireSuccess(t)), message))
	return message
}

func (c testCluster) listShards(arguments ...string) []*pb.ShardStatus {
	c.t.Helper()
	return decode(c.t, &pb.ListShardsResponse{}, c.run(append([]string{"shard", "list", "-o", "json"}, arguments...)...)).Shards
}

func (c testCluster) getStatus() *pb.GetClusterResponse {
	c.t.Helper()
	return decode(c.t, &pb.GetClusterResponse{}, c.run("cluster", "status", "-o", "json"))
}

// listAllShards returns the user shards and the system shard.
func (c testCluster) listAllShards() []*pb.ShardStatus {
	return append(c.listShards(), c.listShards(formatID(ids.SystemShard))...)
}

func (c testCluster) countReplicas(nodeID ids.NodeID) (count int) {
	for _, shard := range c.listAllShards() {
		if shard.Route.Shard.FindReplicaOnNode(nodeID) != nil {
			count++
		}
	}
	return count
}

// waitForReplication waits until every shard has three current voters and no other member.
func (c testCluster) waitForReplication() {
	c.t.Helper()
	waitUntil(c.t, "every shard has three current voters", func() bool {
		for _, shard := range c.listAllShards() {
			if shard.Moving || len(shard.Replicas) != 3 {
				return false
			}
			for _, replica := range shard.Replicas {
				if !replica.Current {
					return false
				}
			}
		}
		return true
	})
}

func (c testCluster) newClient() *client.Client {
	c.t.Helper()
	kv, err := client.New(harness.NewContext(c.t), client.Config{Endpoints: c.Endpoints()})
	require.NoError(c.t, err)
	c.t.Cleanup(kv.Close)
	return kv
}

func formatID[ID ~uint64](id ID) string { return strconv.FormatUint(uint64(id), 10) }

func waitUntil(t *testing.T, description string, condition func() bool) {
	t.Helper()
	for deadline := time.Now().Add(harness.Timeout); !condition(); time.Sleep(100 * time.Millisecond) {
		require.True(t, time.Now().Before(deadline), "timed out waiting until %s", description)
	}
}

// loadSeats writes 1 KiB of incompressible data for each of seatCount seats, 100 to a partition.
func (c testCluster) loadSeats(seatCount int) []client.Record {
	c.t.Helper()
	random := rand.NewChaCha8([32]byte{})
	seats := make([]client.Record, seatCount)
	for index := range seats {
		seats[index] = client.Record{Key: fmt.Sprintf("seat/e42/sec%03d#%02d", index/100, index%100), Value: make([]byte, 1024)}
		_, _ = random.Read(seats[index].Value)
	}
	kv := c.newClient()
	defer kv.Close()
	require.NoError(c.t, kv.Load(harness.NewContext(c.t), seats))
	return seats
}

func (c testCluster) requireSeats(expected []client.Record) {
	c.t.Helper()
	index := 0
	for seat, err := range c.newClient().Scan(harness.NewContext(c.t), "seat/", client.PrefixEnd("seat/")) {
		require.NoError(c.t, err)
		require.Less(c.t, index, len(expected))
		require.Equal(c.t, expected[index].Key, seat.Key)
		require.Equal(c.t, expected[index].Value, seat.Value)
		index++
	}
	require.Equal(c.t, len(expected), index)
}

// counterKeys lie on both sides of the seats and of the split keys that the tests use.
var counterKeys = []string{"3", "cart/1", "cart/2", "k", "order/1", "order/2", "user/1", "z"}

// counterLoad increments each of counterKeys from its own goroutine. Each
// answer must be the previous one plus 1, so a failed, lost or repeated write fails the test.
type counterLoad struct {
	kv       *client.Client
	cluster  testCluster
	group    errgroup.Group
	stopping atomic.Bool
	counts   []atomic.Int64
}

func (c testCluster) startLoad() *counterLoad {
	kv := c.newClient()
	load := &counterLoad{cluster: c, kv: kv, counts: make([]atomic.Int64, len(counterKeys))}
	for index, key := range counterKeys {
		load.group.Go(func() error {
			for ; !load.stopping.Load(); time.Sleep(5 * time.Millisecond) {
				ctx, cancel := context.WithTimeout(context.Background(), time.Minute)
				count, err := kv.Increment(ctx, key, 1)
				cancel()
				if expected := load.counts[index].Load() + 1; err != nil || count != expected {
					load.stopping.Store(true)
					return fmt.Errorf("increment of %q returned %d, expected %d; error: %w", key, count, expected, err)
				}
				load.counts[index].Store(count)
			}
			return nil
		})
	}
	c.t.Cleanup(func() { load.stopping.Store(true); _ = load.group.Wait() })
	load.waitForProgress()
	return load
}

// waitForProgress waits until every counter has advanced through a write that began after the call.
func (l *counterLoad) waitForProgress() {
	t := l.cluster.t
	t.Helper()
	targets := make([]int64, len(l.counts))
	for index := range targets {
		targets[index] = l.counts[index].Load() + 2
	}
	for index, target := range targets {
		waitUntil(t, "the counters advance", func() bool { return l.stopping.Load() || l.counts[index].Load() >= target })
	}
	if l.stopping.Load() {
		require.NoError(t, l.group.Wait())
	}
}

// stop ends the load and checks it.
func (l *counterLoad) stop() {
	l.cluster.t.Helper()
	l.waitForProgress()
	l.stopping.Store(true)
	require.NoError(l.cluster.t, l.group.Wait())
	l.kv.Close()
	l.requireCounters()
}

func (l *counterLoad) requireCounters() {
	t := l.cluster.t
	t.Helper()
	kv := l.cluster.newClient()
	defer kv.Close()
	records, err := kv.BatchGet(harness.NewContext(t), counterKeys...)
	require.NoError(t, err)
	for index, record := range records {
		require.Equal(t, strconv.FormatInt(l.counts[index].Load(), 10), string(record.Value), "counter %q", counterKeys[index])
	}
}
