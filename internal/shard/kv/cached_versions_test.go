package kv

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
	"github.com/finchline/splitkv/internal/base/ids"
	"github.com/finchline/splitkv/internal/shard/versioncache"
)

// runPipelinedWrites interleaves fetches, evaluations and applies, and returns every response.
func runPipelinedWrites(s *testShard, seed uint64) (responses []string, readCount int) {
	type fetched struct {
		write      *Write
		startIndex int
	}
	var pending []fetched
	for random := rand.New(rand.NewPCG(seed, 0)); len(responses) < 500; s.now = s.now.Add(5 * time.Millisecond) {
		switch step := random.IntN(4); {
		case step == 0:
			s.applyAll()
		case step == 1 || len(pending) == 0:
			key := fmt.Sprint(random.IntN(1 + random.IntN(20)))
			txn := newHold(key, time.Duration(random.IntN(3))*time.Millisecond)
			stored, _ := decodeRecord(s.rows["d"+key])
			condition := txn.Conditions[0]
			condition.Kind, condition.Version, condition.Value = pb.Condition_Kind(1+random.IntN(4)), uint64(stored.version), stored.value
			if txn.Mutations[0].Value = fmt.Append(nil, s.now); random.IntN(4) == 0 {
				txn.Mutations = newDelete(key).Mutations
			}
			pending = append(pending, fetched{s.fetch(txn), s.applied})
		default:
			s.evaluator.Release(ids.Index(pending[0].startIndex))
			responses = append(responses, s.evaluate(pending[0].write).String())
			pending = pending[1:]
		}
	}
	return responses, s.readCount
}

func TestVersionCacheSavesReadsAndChangesNoResponse(t *testing.T) {
	cache := versioncache.New(0, nil)
	for seed := range uint64(20) {
		expected, uncachedReadCount := runPipelinedWrites(newTestShard(t), seed)
		s := newTestShard(t)
		s.versions = cache.NewNamespace()
		actual, readCount := runPipelinedWrites(s, seed)
		require.Equal(t, expected, actual)
		require.Less(t, readCount, uncachedReadCount*9/10)
	}
}
