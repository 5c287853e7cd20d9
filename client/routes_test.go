package client

import (
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
	"github.com/finchline/splitkv/internal/protocol/nodeselect"
	"github.com/finchline/splitkv/internal/protocol/routing"
)

func TestOldRedirectAfterNewOneIsIgnored(t *testing.T) {
	cluster, receive := startManualMock(t)
	c := cluster.connect(Config{})
	slowResult, slow := submitPut(c, "z"), receive()
	require.EqualValues(t, uint64(nodeselect.UnknownGeneration), slow.Generation)
	fastResult := submitPut(c, "z")
	receive().respond(newApplied(cluster.newRoute(9, 4, "x", "", 0)))
	waitForValue(t, fastResult)

	slow.respond(newApplied(cluster.newRoute(3, 2, "", "m", 0), cluster.newRoute(4, 2, "m", "", 0)))
	waitForValue(t, slowResult)
	for key, expectedGeneration := range map[string]uint64{"a": 2, "n": 2, "z": 4} {
		submitPut(c, key)
		require.Equal(t, expectedGeneration, receive().Generation, key)
	}
}

func TestNewLeaderIsDialedWithoutMakingRequestsWait(t *testing.T) {
	var route atomic.Pointer[pb.Route]
	var lastNodeIndex atomic.Int32
	cluster := startMock(t, func(e exchange) *pb.Response {
		lastNodeIndex.Store(int32(e.nodeIndex))
		return newApplied(route.Load())
	})
	// Node 1 accepts connections but never greets, so node 0 must keep forwarding.
	cluster.nodes[1].paused.Store(true)
	route.Store(cluster.newRoute(2, 1, "", "", 1))
	c := cluster.connect(Config{})
	for range 100 {
		require.Equal(t, pb.Outcome_OUTCOME_APPLIED, waitForValue(t, submitPut(c, "a")).Outcome)
	}

	route.Store(cluster.newRoute(2, 2, "", "", 2))
	for deadline := time.Now().Add(testTimeout); lastNodeIndex.Load() != 2; {
		require.True(t, time.Now().Before(deadline), "no request reached the leader")
		waitForValue(t, submitPut(c, "a"))
	}
	stats := c.Stats()
	require.Equal(t, stats.WriteCount, stats.WriteAttemptCount)
	require.LessOrEqual(t, stats.DialCount, uint64(3))
}

// shardedStore answers reads and loads for the prefix that the first key's shard owns.
type shardedStore struct {
	routes *routing.Table
	values sync.Map
}

func (s *shardedStore) handle(e exchange) *pb.Response {
	route := s.routes.Lookup(e.FirstKey())
	response := newApplied()
	if e.Generation != route.Shard.Generation {
		response.Routes = []*pb.Route{route}
	}
	for _, record := range e.Load.GetRecords() {
		if route.Shard.Range().Contains(record.Key) {
			s.values.Store(string(record.Key), record.Value)
			response.LoadedCount++
		}
	}
	for _, key := range e.Get.GetKeys() {
		if !route.Shard.Range().Contains(key) {
			break
		}
		record := &pb.Record{Key: key}
		if value, ok := s.values.Load(string(key)); ok {
			record.Value, record.Version = value.([]byte), 1
		}
		response.Records = append(response.Records, record)
	}
	return response
}

func TestLoadAndBatchGetWithRoutesSeveralSplitsOld(t *testing.T) {
	store := &shardedStore{routes: routing.NewTable()}
	cluster := startMock(t, store.handle)
	store.routes.Update(cluster.newRoute(2, 1, "", "", 0))
	for _, node := range cluster.nodes {
		node.routes.Store(store.routes)
	}
	stale := cluster.connect(Config{})
	_, err := stale.Get(t.Context(), "500")
	require.ErrorIs(t, err, ErrNotFound)

	for index := range 100 {
		store.routes.Update(cluster.newRoute(uint64(10+index), 8, fmt.Sprintf("%02d", index),
			fmt.Sprintf("%02d", index+1), index%3))
	}
	var records []Record
	var keys []string
	for index := range 980 {
		key := fmt.Sprintf("%03d", index*37%980)
		keys = append(keys, key)
		records = append(records, Record{Key: key, Value: []byte("overwritten")}, Record{Key: key, Value: []byte("value " + key)})
	}
	require.NoError(t, stale.Load(t.Context(), records))

	keys = slices.Insert(keys, 100, keys[0], "500 absent")
	for _, c := range []*testClient{stale, cluster.connect(Config{})} {
		found, err := c.BatchGet(t.Context(), keys...)
		require.NoError(t, err)
		require.Len(t, found, len(keys))
		for index, key := range keys {
			expected := Record{Key: key, Value: []byte("value " + key), Version: 1}
			if key == "500 absent" {
				expected = Record{Key: key}
			}
			require.Equal(t, expected, found[index])
		}
	}
}

func TestColdClientFetchesRoutesInPages(t *testing.T) {
	const shardCount = 5000
	store := &shardedStore{routes: routing.NewTable()}
	cluster := startMock(t, store.handle)
	for index := range shardCount {
		store.routes.Update(cluster.newRoute(uint64(10+index), 1, fmt.Sprintf("%04d", index), fmt.Sprintf("%04d", index+1), index%3))
	}
	for _, node := range cluster.nodes {
		node.routes.Store(store.routes)
	}
	c := cluster.connect(Config{})
	var results []<-chan *pb.Response
	for index := range shardCount {
		results = append(results, submitPut(c, fmt.Sprintf("%04d", index*1237%shardCount)))
	}
	for _, result := range results {
		require.Equal(t, pb.Outcome_OUTCOME_APPLIED, waitForValue(t, result).Outcome)
	}
	stats := c.Stats()
	require.EqualValues(t, shardCount, stats.WriteAttemptCount)
	require.EqualValues(t, shardCount, stats.RouteUpdateCount)
	require.InDelta(t, 20, stats.AttemptCount-stats.WriteAttemptCount, 15, "pages")
}
