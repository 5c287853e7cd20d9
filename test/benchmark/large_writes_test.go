package benchmark_test

import (
	"fmt"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
	"github.com/finchline/splitkv/client"
	"github.com/finchline/splitkv/internal/tools/localcluster"
	"github.com/finchline/splitkv/test/harness"
	"github.com/finchline/splitkv/test/knownbugs"
)

// offerLargeWrites overloads one shard on nodes of 512 MiB in an open loop, with the default timeout.
func offerLargeWrites(t *testing.T, clientCount int) map[pb.Outcome]int {
	const writesPerSecond, valueBytes, duration = 6000, 60_000, 14 * time.Second
	cluster := harness.StartCluster(t, localcluster.Options{NodeArguments: []string{"--memory-limit", "512MiB"}})
	defer func() { require.NoError(t, cluster.Destroy()) }()
	harness.RunOn(t, cluster, "cluster", "freeze").RequireSuccess(t)
	clients := make([]*client.Client, clientCount)
	for index := range clients {
		var err error
		clients[index], err = client.New(harness.NewContext(t), client.Config{Endpoints: cluster.Endpoints()})
		require.NoError(t, err)
		defer clients[index].Close()
	}
	var pending sync.WaitGroup
	var mutex sync.Mutex
	outcomeCounts, value, start := map[pb.Outcome]int{}, make([]byte, valueBytes), time.Now()
	for index := 0; time.Since(start) < duration; index++ {
		time.Sleep(time.Duration(index)*time.Second/writesPerSecond - time.Since(start))
		put := &pb.Mutation{Kind: pb.Mutation_KIND_PUT, Key: fmt.Append(nil, "key/", index%50), Value: value}
		pending.Add(1)
		clients[index%clientCount].Submit(&pb.Request{Txn: &pb.TxnRequest{Mutations: []*pb.Mutation{put}}}, 10*time.Second, func(response *pb.Response) {
			defer pending.Done()
			mutex.Lock()
			defer mutex.Unlock()
			outcomeCounts[response.Outcome]++
		})
	}
	pending.Wait()
	return outcomeCounts
}

// A client with few writes in flight has no window to close.
func TestOverloadOfLargeWritesFromManyClientsEndsRejected(t *testing.T) {
	skipWithoutSaturate(t)
	outcomeCounts := offerLargeWrites(t, 1000)
	t.Log(outcomeCounts)
	require.Positive(t, outcomeCounts[pb.Outcome_OUTCOME_REJECTED])
	require.LessOrEqual(t, outcomeCounts[pb.Outcome_OUTCOME_UNKNOWN], 10)
}

// Most runs end no write as unknown.
func TestKnownBugOverloadOfLargeWritesSometimesEndsUnknown(t *testing.T) {
	skipWithoutSaturate(t)
	var outcomeCounts map[pb.Outcome]int
	for run := 0; run < 4 && outcomeCounts[pb.Outcome_OUTCOME_UNKNOWN] == 0; run++ {
		outcomeCounts = offerLargeWrites(t, 1000)
	}
	knownbugs.ExpectFailure(t, "LOAD-42", outcomeCounts[pb.Outcome_OUTCOME_UNKNOWN] > 0, fmt.Sprint("the last run's outcomes were ", outcomeCounts))
}
