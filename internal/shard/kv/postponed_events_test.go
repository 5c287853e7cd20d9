package kv

import (
	"fmt"
	"slices"
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
	"github.com/finchline/splitkv/internal/base/keys"
	"github.com/finchline/splitkv/internal/shard/txntable"
)

// executeUnanswered executes request in a shard that is watched whole, after a round in which no home has answered.
func (s *testShard) executeUnanswered(request *pb.Request) *pb.Response {
	request.Order = &pb.CommitOrder{PassesSettled: true}
	writes := []Write{{PreparedWrite: prepareWrite(request)}}
	_, _, err := Fetch(s.rows, CachedVersions{}, writes)
	require.NoError(s.t, err)
	_, _, err = FetchWatched(s.rows, CachedVersions{}, keys.RangeSet{{}}, writes)
	require.NoError(s.t, err)
	response := s.evaluate(&writes[0])
	s.evaluator.SetAnsweredVersion(s.evaluator.GetLastVersion())
	return response
}

// prepareWatched returns the release that commits txn, or nil if the prepare has failed.
func (s *testShard) prepareWatched(txn *pb.TxnRequest) *pb.TxnResolution {
	attempt := &pb.TxnAttempt{IdLow: uint64(len(s.log)), Home: []byte("home"), DeadlineMicros: int64(s.now.Add(pb.TxnAttemptLifetime))}
	txn.Phase = &pb.TxnPhase{Kind: pb.TxnPhase_KIND_PREPARE, Attempt: attempt, AcceptsCommitDeadline: len(s.log)%4 != 3}
	prepared := s.executeUnanswered(&pb.Request{Txn: txn})
	if prepared.Outcome != pb.Outcome_OUTCOME_APPLIED {
		return nil
	}
	return pb.NewRelease(attempt, prepared.Participant, pb.TxnCommit{Version: prepared.Version})
}

func (s *testShard) listEvents() (events []*pb.WatchEvent) {
	for _, data := range s.log {
		entry, err := DecodeEntry(data)
		require.NoError(s.t, err)
		require.NoError(s.t, entry.VisitEvents(keys.Range{}, func(event *pb.WatchEvent) { events = append(events, event.CloneVT()) }))
	}
	return events
}

// Each attempt may commit as soon as it has been prepared, so its events must precede those of every later request.
func TestPostponedEventsComeOnceAndInOrder(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		s, deltas := newTestShard(t), map[string]int64{}
		var expectedKeys []string
		var pending []*pb.TxnResolution
		pendingKeys := map[*pb.TxnResolution]string{}
		sendRelease := func(index int) {
			if release := pending[index]; s.executeUnanswered(&pb.Request{Resolution: release}).Failure == nil {
				if pending = slices.Delete(pending, index, index+1); release.CommitVersion == 0 {
					expectedKeys = slices.DeleteFunc(expectedKeys, func(key string) bool { return key == pendingKeys[release] })
				}
			}
		}
		for step := range rapid.IntRange(1, 60).Draw(t, "step_count") {
			key := fmt.Sprint("p#", step)
			switch txn := newSizedPut(key, 1); rapid.SampledFrom([]string{"write", "prepare", "prepare", "release", "wait", "restart"}).Draw(t, "action") {
			case "write":
				if s.executeUnanswered(&pb.Request{Txn: txn}).Failure == nil {
					expectedKeys = append(expectedKeys, key)
				}
			case "prepare":
				if deltas[key] = rapid.Int64Range(0, 9).Draw(t, "delta"); deltas[key] != 0 {
					increment := &pb.Mutation{Kind: pb.Mutation_KIND_INCREMENT, Key: []byte("p#counter"), Delta: deltas[key], Min: new(int64(0))}
					txn.Mutations = append([]*pb.Mutation{increment}, txn.Mutations...)
				}
				if release := s.prepareWatched(txn); release != nil {
					if pending, pendingKeys[release], expectedKeys = append(pending, release), key, append(expectedKeys, key); step%5 == 0 {
						release.CommitVersion = 0
					}
				}
			case "release":
				if len(pending) > 0 {
					sendRelease(rapid.IntRange(0, len(pending)-1).Draw(t, "index"))
				}
			case "wait":
				s.now = s.now.Add(time.Duration(rapid.IntRange(1, 4000).Draw(t, "wait_ms")) * time.Millisecond)
			default:
				var err error
				s.base.Txns, err = txntable.Decode(s.evaluator.txns.Encode())
				require.NoError(t, err)
				s.changeLeader()
			}
		}
		for range pending {
			sendRelease(0)
		}
		require.Zero(t, s.evaluator.txns.GetStats())

		var reportedKeys []string
		var sum int64
		lastCounter, events := &pb.Record{Key: []byte("p#counter")}, s.listEvents()
		for index, event := range events {
			if key := string(event.Record.Key); key != "p#counter" {
				reportedKeys = append(reportedKeys, key)
				continue
			}
			sum += deltas[string(events[index-1].Record.Key)] // A release writes its keys in reverse.
			require.Equal(t, strconv.FormatInt(sum, 10), string(event.Record.Value))
			require.Greater(t, event.Record.Version, lastCounter.Version)
			lastCounter = event.Record
		}
		require.Equal(t, fmt.Sprint(expectedKeys), fmt.Sprint(reportedKeys))
		require.True(t, lastCounter.EqualVT(s.get("p#counter")))
	})
}

func TestWritesWaitOnceTheirPartitionHasNoRoomForEvents(t *testing.T) {
	const valueBytes = 300 << 10
	s := newTestShard(t)
	release := s.prepareWatched(newSizedPut("p#first", 1))
	s.now = s.now.Add(2 * time.Second)
	for range maxUnreportedBytes / valueBytes {
		require.Nil(t, s.executeUnanswered(&pb.Request{Txn: newSizedPut(fmt.Sprint("p#", len(s.log)), valueBytes)}).Failure)
	}
	load := &pb.Request{Load: &pb.LoadRequest{Records: []*pb.Record{{Key: []byte("p#loaded")}}}}
	for _, request := range []*pb.Request{{Txn: newSizedPut("p#large", valueBytes)}, load} {
		require.True(t, s.executeUnanswered(request).Failure.IsLocked())
	}
	require.Nil(t, s.prepareWatched(newSizedPut("p#large", valueBytes)))
	require.Nil(t, s.executeUnanswered(&pb.Request{Txn: newSizedPut("q#large", valueBytes)}).Failure)
	require.Len(t, s.listEvents(), 1)

	require.Nil(t, s.executeUnanswered(&pb.Request{Resolution: release}).Failure)
	require.Len(t, s.listEvents(), 2+maxUnreportedBytes/valueBytes)
	require.LessOrEqual(t, len(s.log[len(s.log)-1]), MaxWriteBytes)
}
