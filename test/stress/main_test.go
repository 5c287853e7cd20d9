// Package stress_test sends valid but extreme requests, from badly behaved
// clients, to real nodes that have little memory and few descriptors. No node may
// exit or pass its memory limit, and an ordinary client must be served throughout.
//
//	go test ./test/stress -v -timeout 0 -run Extreme -duration 30m -seed 7
package stress_test

import (
	"bytes"
	"context"
	"errors"
	"flag"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
	"github.com/finchline/splitkv/client"
	"github.com/finchline/splitkv/internal/protocol/adminclient"
	"github.com/finchline/splitkv/internal/tools/localcluster"
	"github.com/finchline/splitkv/test/harness"
)

var (
	duration = flag.Duration("duration", 0, "how long to draw random rounds, some with a split or a paused node, after each behaviour has run once")
	seed     = flag.Uint64("seed", 1, "selects the behaviours and their sizes")
)

const (
	memoryLimitBytes = 1 << 30
	openFileLimit    = 1024
	// ordinaryTimeout is the Go client's default. An ordinary request that passes it is a stall.
	ordinaryTimeout = 10 * time.Second

	largeRecordCount = 40
	// Each of otherShardCount shards has one large record. All other keys are in one more shard.
	otherShardCount = 48
	seatCount       = 20_000
)

func TestMain(m *testing.M) { harness.Main(m) }

func connect(t *testing.T, cluster *localcluster.Cluster) *client.Client {
	store, err := client.New(t.Context(), client.Config{Endpoints: cluster.Endpoints(), Timeout: ordinaryTimeout})
	require.NoError(t, err)
	t.Cleanup(store.Close)
	return store
}

func formatLargeKey(index int) []byte { return fmt.Appendf(nil, "large#%02d", index%largeRecordCount) }

func formatShardKey(index int) []byte { return fmt.Appendf(nil, "zone%02d", index%otherShardCount) }

var largestValue = func() []byte {
	value := make([]byte, pb.MaxValueBytes)
	_, _ = rand.NewChaCha8([32]byte{}).Read(value) // cannot fail
	return value
}()

func loadRecords(t *testing.T, store *client.Client) {
	var records []client.Record
	for index := range largeRecordCount {
		records = append(records, client.Record{Key: string(formatLargeKey(index)), Value: largestValue})
	}
	for index := range seatCount {
		records = append(records, client.Record{Key: fmt.Sprintf("seat#%05d", index), Value: largestValue[:100]})
	}
	require.NoError(t, store.Load(harness.NewContext(t), records))
}

// runOrdinaryClient increments and reads one counter until done is closed.
func runOrdinaryClient(t *testing.T, store *client.Client, count *int64, done <-chan struct{}) (latencies []time.Duration, _ error) {
	for {
		start := time.Now()
		sum, err := store.Increment(t.Context(), "ordinary", 1)
		if *count++; err != nil || sum != *count {
			return nil, fmt.Errorf("increment %d returned %d: %w", *count, sum, err)
		}
		if record, err := store.Get(t.Context(), "ordinary"); err != nil || string(record.Value) != fmt.Sprint(sum) {
			return nil, fmt.Errorf("read after increment %d returned %q: %w", sum, record.Value, err)
		}
		latencies = append(latencies, time.Since(start))
		select {
		case <-done:
			return slices.Sorted(slices.Values(latencies)), nil
		case <-time.After(10 * time.Millisecond):
		}
	}
}

func getPeakRSSBytes(t *testing.T, cluster *localcluster.Cluster) (peakBytes uint64) {
	for index := range cluster.Endpoints() {
		admin, err := cluster.DialNode(index)
		require.NoError(t, err)
		node, err := admin.GetNode(harness.NewContext(t), &pb.GetNodeRequest{})
		require.NoError(t, err)
		require.NoError(t, admin.Close())
		peakBytes = max(peakBytes, node.PeakRssBytes)
	}
	return peakBytes
}

// requestSplit returns once a split at key has begun. It repeats a refused request, because automation splits and moves shards too.
func requestSplit(t *testing.T, cluster *localcluster.Cluster, key []byte) error {
	ctx := harness.NewContext(t)
	return adminclient.Poll(ctx, func() (bool, error) {
		list, err := cluster.Admin().ListShards(ctx, &pb.ListShardsRequest{})
		index := slices.IndexFunc(list.GetShards(), func(s *pb.ShardStatus) bool { return s.Route.Shard.Range().Contains(key) })
		if index < 0 {
			return false, err
		}
		shard := list.Shards[index].Route.Shard
		if bytes.Equal(shard.Range().Start, key) { // An attempt with an unknown outcome has succeeded.
			return true, nil
		}
		_, err = cluster.Admin().SplitShard(ctx, &pb.SplitShardRequest{ShardId: shard.Id, Key: key})
		t.Logf("split at %q; error: %v", key, err)
		if slices.Contains([]codes.Code{codes.FailedPrecondition, codes.Aborted, codes.NotFound}, status.Code(err)) {
			return false, nil
		}
		return true, err
	})
}

func pauseNode(cluster *localcluster.Cluster, index int) error {
	err := cluster.Pause(index)
	time.Sleep(2 * time.Second)
	return errors.Join(err, cluster.Resume(index))
}

func TestExtremeClientsStopNoShard(t *testing.T) {
	var splitKeys [][]byte
	for index := range otherShardCount {
		splitKeys = append(splitKeys, formatShardKey(index))
	}
	cluster := harness.StartCluster(t, localcluster.Options{
		SplitKeys:     splitKeys,
		Binary:        harness.WrapBinary(t, fmt.Sprint("ulimit -n ", openFileLimit)),
		NodeArguments: []string{"--memory-limit", fmt.Sprint(memoryLimitBytes)},
	})
	store := connect(t, cluster)
	loadRecords(t, store)
	for _, key := range splitKeys {
		require.NoError(t, store.Load(harness.NewContext(t), []client.Record{{Key: string(key), Value: largestValue}}))
	}
	random := rand.New(rand.NewPCG(*seed, 0))
	var count int64
	runRound := func(length time.Duration, names ...string) {
		ctx, cancel := context.WithTimeout(t.Context(), length)
		defer cancel()
		var group sync.WaitGroup
		for _, name := range names {
			c := &extremeClient{ctx: ctx, endpoints: cluster.Endpoints(), random: rand.New(rand.NewPCG(*seed, random.Uint64()))}
			group.Go(func() { behaviours[name](c) })
		}
		done := make(chan struct{})
		go func() { group.Wait(); close(done) }()
		latencies, err := runOrdinaryClient(t, store, &count, done)
		require.NoError(t, err, "during %q", names)
		peakBytes := getPeakRSSBytes(t, cluster)
		t.Logf("median %4d ms, max %4d ms, peak RSS %4d MiB during %q",
			latencies[len(latencies)/2].Milliseconds(), latencies[len(latencies)-1].Milliseconds(), peakBytes>>20, names)
		require.Less(t, peakBytes, uint64(memoryLimitBytes))
	}
	names := slices.Sorted(maps.Keys(behaviours))
	for _, name := range names {
		runRound(time.Second, name)
	}
	for end := time.Now().Add(*duration); time.Now().Before(end); {
		random.Shuffle(len(names), func(a, b int) { names[a], names[b] = names[b], names[a] })
		var events errgroup.Group
		switch draw, nodeIndex := random.IntN(20), random.IntN(len(cluster.Endpoints())); {
		case draw == 0:
			// Each key is below the last one, so the left child keeps all the rows and the load.
			events.Go(func() error { return requestSplit(t, cluster, fmt.Appendf(nil, "y%020d", time.Until(end))) })
		case draw <= 2:
			events.Go(func() error { return pauseNode(cluster, nodeIndex) })
		}
		runRound(time.Duration(1+random.IntN(8))*time.Second, names[:1+random.IntN(3)]...)
		require.NoError(t, events.Wait())
	}
}
