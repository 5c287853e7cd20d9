package client

import (
	"fmt"
	"maps"
	"slices"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
	"github.com/finchline/splitkv/internal/protocol/routing"
)

// maxDiscoveryRoundTrips allows one attempt before the query for routes, and one after it.
const maxDiscoveryRoundTrips = 2

// connectToManyShards returns a client that knows none of 128 shards, and the two keys of one partition in each.
// A key is sent again only after a response, so getSentCounts returns the round trips of each key.
func connectToManyShards(t *testing.T, knowsParent bool) (_ *testClient, keys []string, getSentCounts func() map[string]int) {
	store := &shardedStore{routes: routing.NewTable()}
	var mutex sync.Mutex
	sentCounts := map[string]int{}
	cluster := startMock(t, func(e exchange) *pb.Response {
		mutex.Lock()
		defer mutex.Unlock()
		for _, key := range e.Get.GetKeys() {
			sentCounts[string(key)]++
		}
		for _, record := range e.Load.GetRecords() {
			sentCounts[string(record.Key)]++
		}
		return store.handle(e)
	})
	for _, node := range cluster.nodes {
		node.routes.Store(store.routes)
	}
	c := cluster.connect(Config{AttemptTimeout: testTimeout})
	if knowsParent {
		c.selector.Routes.Update(cluster.newRoute(2, 1, "", "", 0))
	}
	for index := range 128 {
		start := fmt.Sprintf("%03d", index)
		store.routes.Update(cluster.newRoute(uint64(3+index), 2, start, fmt.Sprintf("%03d", index+1), index%3))
		keys = append(keys, start+"#a", start+"#b")
	}
	return c, keys, func() map[string]int {
		mutex.Lock()
		defer mutex.Unlock()
		return maps.Clone(sentCounts)
	}
}

func TestBatchGetDiscoversShardsInParallel(t *testing.T) {
	c, keys, getSentCounts := connectToManyShards(t, false)
	records, err := c.BatchGet(t.Context(), keys...)
	require.NoError(t, err)
	sentCounts := getSentCounts()
	for index, key := range keys {
		require.Equal(t, key, records[index].Key)
		require.LessOrEqual(t, sentCounts[key], maxDiscoveryRoundTrips, key)
		require.Equal(t, sentCounts[keys[index^1]], sentCounts[key], "the keys of a partition are sent together")
	}
}

func requireParallelDiscovery(t *testing.T, sentCounts map[string]int) {
	t.Helper()
	require.LessOrEqual(t, slices.Max(slices.Collect(maps.Values(sentCounts))), maxDiscoveryRoundTrips)
}

func TestBatchGetDiscoversChildrenInParallel(t *testing.T) {
	c, keys, getSentCounts := connectToManyShards(t, true)
	_, err := c.BatchGet(t.Context(), keys...)
	require.NoError(t, err)
	requireParallelDiscovery(t, getSentCounts())
}

func TestLoadDiscoversShardsInParallel(t *testing.T) {
	c, keys, getSentCounts := connectToManyShards(t, false)
	var records []Record
	for _, key := range keys {
		records = append(records, Record{Key: key})
	}
	require.NoError(t, c.Load(t.Context(), records))
	requireParallelDiscovery(t, getSentCounts())
}
