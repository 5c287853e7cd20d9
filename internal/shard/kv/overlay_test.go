package kv

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
	"github.com/finchline/splitkv/internal/base/ids"
)

func TestOverlayMatchesMap(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		// Each record's version is the index of its entry.
		o, expected := newOverlay(), map[byte]ids.Version{}
		random := rand.New(rand.NewPCG(rapid.Uint64().Draw(t, "seed"), 0))
		keyCount, lag := rapid.IntRange(1, 200).Draw(t, "keyCount"), rapid.IntRange(1, 40).Draw(t, "lag")
		for index := 1; index < 100; index++ {
			for range random.IntN(10) {
				key := byte(random.IntN(keyCount))
				o.put(ids.Index(index), hashKey([]byte{key}), record{version: ids.Version(index)})
				expected[key] = ids.Version(index)
			}
			through := max(index-random.IntN(lag)-lag/2, 0)
			o.release(ids.Index(through))
			maps.DeleteFunc(expected, func(_ byte, version ids.Version) bool { return version <= ids.Version(through) })
			for key := range byte(keyCount) {
				if actual := o.get(hashKey([]byte{key}), &record{}).version; actual != expected[key] {
					t.Fatalf("key %d has version %d, expected %d", key, actual, expected[key])
				}
			}
		}
	})
}

// BenchmarkEvaluate is the ordered step of one conditional write, with ten entries unapplied.
func BenchmarkEvaluate(b *testing.B) {
	for _, clientCount := range []int{64, 5000} {
		b.Run(fmt.Sprint(clientCount, " clients"), func(b *testing.B) {
			const entryWriteCount, unappliedCount = 400, 10
			s, random := newTestShard(b), rand.New(rand.NewPCG(1, 2))
			zipf := rand.NewZipf(random, 1.1, 100, 1<<22)
			writes := make([]Write, 1<<16)
			for index := range writes {
				key := fmt.Appendf(nil, "e42/000/%04x/seat#%08x", random.IntN(4), zipf.Uint64())
				writes[index].PreparedWrite = prepareWrite(&pb.Request{Txn: &pb.TxnRequest{
					Conditions: []*pb.Condition{{Kind: pb.Condition_KIND_ABSENT, Key: key}},
					Mutations:  []*pb.Mutation{{Kind: pb.Mutation_KIND_PUT, Key: key, Value: make([]byte, 256)}},
					WriteId:    &pb.WriteID{ClientLow: uint64(index % clientCount), DeadlineMicros: int64(s.now.Add(time.Minute))},
				}})
			}
			_, _, err := Fetch(s.rows, CachedVersions{s.versions, s.base.LogTime}, writes)
			require.NoError(b, err)
			b.ReportAllocs()
			var response pb.Response
			for count := 0; b.Loop(); count++ {
				if index := ids.Index(unappliedCount + count/entryWriteCount); count%entryWriteCount == 0 {
					s.evaluator.Release(index - unappliedCount)
					s.evaluator.BeginEntry(index, TimeBounds{Earliest: s.now, Latest: s.now})
				}
				write := &writes[count%len(writes)]
				id := &write.id
				id.sequence = uint64(count + 1)
				id.watermark = uint64(max(count-entryWriteCount*unappliedCount, 0))
				response.Reset()
				if err := s.evaluator.Evaluate(write, &response); err != nil {
					b.Fatal(err)
				}
			}
		})
	}
}
