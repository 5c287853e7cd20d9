package kv

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
	"github.com/finchline/splitkv/internal/base/ids"
	"github.com/finchline/splitkv/internal/base/keys"
	"github.com/finchline/splitkv/internal/shard/versioncache"
)

func TestOverlayWithLoadsShowsTheNewestVersionOfEachKey(t *testing.T) {
	const keyCount, entryCount = 60, 60
	acceptedCount := 0
	for seed := range uint64(200) {
		o, random := newOverlay(), rand.New(rand.NewPCG(seed, 0))
		// states has the versions after each entry. A version is the index of its entry.
		states, appliedIndex := make([][keyCount]ids.Version, 1), 0
		for index := ids.Index(1); index < entryCount; index++ {
			state, first := states[index-1], random.IntN(keyCount-10)
			end := first + 1 + random.IntN(10)
			switch action := random.IntN(8); {
			case action < 4:
				var records []*pb.Record
				for key := first; key < end; key += 2 {
					records = append(records, &pb.Record{Key: []byte{byte(key)}})
				}
				if o.tryPutLoad(index, records, ids.Version(index)) {
					acceptedCount++
					for _, loaded := range records {
						state[loaded.Key[0]] = ids.Version(index)
					}
				}
			case action < 7:
				state[end-1] = ids.Version(index) * ids.Version(random.IntN(2))
				o.put(index, hashKey([]byte{byte(end - 1)}), record{version: state[end-1]})
			default:
				o.deleteRange(index, keys.Range{Start: []byte{byte(first)}, End: []byte{byte(end)}})
				clear(state[first:end])
			}
			states, appliedIndex = append(states, state), max(appliedIndex, int(index)-random.IntN(30))
			o.release(ids.Index(appliedIndex))
			for key, expected := range state {
				if actual := o.get(hashKey([]byte{byte(key)}), &record{version: states[appliedIndex][key]}).version; actual != expected {
					t.Fatalf("seed %d, index %d: key %d has version %d, expected %d", seed, index, key, actual, expected)
				}
				require.True(t, int(expected) <= appliedIndex || o.has([]byte{byte(key)}))
			}
		}
	}
	require.Greater(t, acceptedCount, 1000)
}

func TestLoadIntoAnEmptyRangeSeesUnappliedWritesAndIsSeenByThem(t *testing.T) {
	s := newTestShard(t)
	mark := s.createMark()
	held := s.execute(newHold("b", 0))
	mark = s.advanceMark(mark, "a", "b")
	require.EqualValues(t, 1, mark.Mark.ConflictCount)
	s.advanceMark(mark, "c", "d")
	require.Len(t, s.evaluator.records.loads, 1)
	require.Equal(t, pb.Outcome_OUTCOME_CONFLICT, s.execute(newHold("d", 0)).Outcome)
	require.Equal(t, held.Version, s.get("b").Version)
}

func TestLargeLoadLeavesNoStaleCachedVersion(t *testing.T) {
	s := newTestShard(t)
	s.versions = versioncache.New(1<<20, func(func()) {}).NewNamespace()
	s.execute(newHold("z", 0))
	s.execute(newDelete("z"))
	var records []*pb.Record
	for index := range 2 * maxCachedLoadRowCount {
		records = append(records, &pb.Record{Key: fmt.Appendf(nil, "k%04d", index)})
	}
	s.executeLoad(&pb.LoadRequest{Records: append(records, &pb.Record{Key: []byte("z")})})
	s.changeLeader()
	require.Equal(t, pb.Outcome_OUTCOME_CONFLICT, s.execute(newHold("z", 0)).Outcome)
}
