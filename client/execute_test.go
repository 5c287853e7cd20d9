package client

import (
	"fmt"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
	"github.com/finchline/splitkv/internal/protocol/routing"
)

func TestBatchGetDiscoversShardsInParallel(t *testing.T) {
	store := &shardedStore{routes: routing.NewTable()}
	// A key is sent again only after a response, so its count is that of its round trips.
	var mutex sync.Mutex
	sentCounts := map[string]int{}
	cluster := startMock(t, func(e exchange) *pb.Response {
		response := store.handle(e)
		mutex.Lock()
		defer mutex.Unlock()
		for _, key := range e.Get.GetKeys() {
			if response.Outcome == pb.Outcome_OUTCOME_APPLIED {
				sentCounts[string(key)]++
			}
		}
		return response
	})
	var keys []string
	for index := range 128 {
		start := fmt.Sprintf("%03d", index)
		store.routes.Update(cluster.newRoute(uint64(2+index), 1, start, fmt.Sprintf("%03d", index+1), index%3))
		keys = append(keys, start+"#a", start+"#b")
	}
	records, err := cluster.connect(Config{}).BatchGet(t.Context(), keys...)
	require.NoError(t, err)
	mutex.Lock()
	defer mutex.Unlock()
	for index, key := range keys {
		require.Equal(t, key, records[index].Key)
		require.LessOrEqual(t, sentCounts[key], 16, key)
		require.Equal(t, sentCounts[keys[index^1]], sentCounts[key], "the keys of a partition are sent together")
	}
}
