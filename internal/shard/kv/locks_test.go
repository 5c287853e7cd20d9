package kv

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
	"github.com/finchline/splitkv/internal/base/keys"
)

func (s *testShard) executeRequest(request *pb.Request) *pb.Response {
	writes := []Write{{PreparedWrite: prepareWrite(request)}}
	_, _, err := Fetch(s.rows, CachedVersions{}, writes)
	require.NoError(s.t, err)
	return s.evaluate(&writes[0])
}

func (s *testShard) prepareTxn(txn *pb.TxnRequest) *pb.Response {
	attempt := &pb.TxnAttempt{IdLow: uint64(len(s.log)), DeadlineMicros: int64(s.now.Add(pb.TxnAttemptLifetime))}
	txn.Phase = &pb.TxnPhase{Kind: pb.TxnPhase_KIND_PREPARE, Attempt: attempt}
	return s.execute(txn)
}

func (s *testShard) newLockingReader() *Reader {
	s.applyAll()
	return &Reader{Source: s.rows, LogTime: s.base.LogTime, Locks: s.evaluator.txns.Clone(), PinSource: func() uint64 { return 1 }}
}

func newSizedPut(key string, valueBytes int) *pb.TxnRequest {
	return &pb.TxnRequest{Mutations: []*pb.Mutation{{Kind: pb.Mutation_KIND_PUT, Key: []byte(key), Value: make([]byte, valueBytes)}}}
}

func TestLockOfAbsentKeyBlocksLoadAndEndsPage(t *testing.T) {
	s := newTestShard(t)
	s.execute(newIncrement("a#1", 1))
	s.execute(newIncrement("b#1", 1))
	s.prepareTxn(newIncrement("b#2", 1))
	require.True(t, s.executeRequest(&pb.Request{Load: &pb.LoadRequest{Records: []*pb.Record{{Key: []byte("b#2")}}}}).Failure.IsLocked())

	page, err := s.newLockingReader().Read(&pb.Request{Scan: &pb.ScanRequest{}})
	require.NoError(t, err)
	require.Len(t, page.Records, 1)
	require.Equal(t, "b#", string(page.NextStart))
	page, err = s.newLockingReader().Read(&pb.Request{Scan: &pb.ScanRequest{Start: page.NextStart}})
	require.NoError(t, err)
	require.True(t, page.Failure.IsLocked())
}

func TestSnapshotOfLockedPartitionIsNotPinned(t *testing.T) {
	s, get := newTestShard(t), &pb.BatchGetRequest{}
	for index := range 3 {
		get.Keys = append(get.Keys, fmt.Append(nil, "a#", index))
		s.execute(newSizedPut(fmt.Sprint("a#", index), pb.MaxValueBytes))
	}
	s.prepareTxn(newIncrement("a#later", 1))
	response, err := s.newLockingReader().Read(&pb.Request{Get: get})
	require.NoError(t, err)
	require.True(t, response.Failure.IsLocked())
}

func TestPurgeSkipsLockedRecord(t *testing.T) {
	s, storeKey := newTestShard(t), keys.AppendRecordKey(nil, []byte("a#1"))
	s.execute(newHold("a#1", time.Second))
	s.changeLeader()
	s.prepareTxn(&pb.TxnRequest{Conditions: []*pb.Condition{{Kind: pb.Condition_KIND_PRESENT, Key: []byte("a#1")}}})
	s.now = s.now.Add(2 * time.Second)
	s.appendEntry(func() { s.evaluator.Purge([][]byte{storeKey}) })
	s.applyAll()
	require.Contains(t, s.rows, string(storeKey))
}

func TestWriteInDoubtThatMetLockAppliesLater(t *testing.T) {
	s, prepared, write := newTestShard(t), newIncrement("a#1", 1), newIncrement("a#1", 5)
	participant := s.prepareTxn(prepared).Participant
	write.WriteId = s.newWriteID(1, true)
	require.Equal(t, pb.Outcome_OUTCOME_UNKNOWN, s.execute(write).Outcome)
	s.executeRequest(&pb.Request{Resolution: &pb.TxnResolution{
		Kind: pb.TxnResolution_KIND_RELEASE, Attempt: prepared.Phase.Attempt, Participant: participant,
	}})
	require.Equal(t, []int64{5}, s.execute(write).Counters)
}

func TestFullTxnTableRefusesOnlyPhases(t *testing.T) {
	s := newTestShard(t)
	for index := range maxTxnTableBytes / pb.MaxValueBytes {
		require.Nil(t, s.prepareTxn(newSizedPut(fmt.Sprint(index), pb.MaxValueBytes)).Failure)
	}
	require.Same(t, txnTableFull, s.prepareTxn(newIncrement("a#1", 1)).Failure)
	require.Nil(t, s.execute(newIncrement("a#1", 1)).Failure)
}

func TestBackupEqualsStateAfterReleases(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		s, commits := newTestShard(t), map[pb.TxnAttemptID]pb.TxnCommit{}
		var releases []*pb.TxnResolution
		for range rapid.IntRange(1, 15).Draw(t, "write_count") {
			key := rapid.StringMatching(`[a-e]`).Draw(t, "key")
			reserved := newIncrement(key, 2)
			reserved.Mutations[0].Max = new(int64(7))
			txn := rapid.SampledFrom([]*pb.TxnRequest{newHold(key, time.Hour), newDelete(key), newIncrement(key, 1), reserved}).Draw(t, "txn")
			if rapid.Bool().Draw(t, "is_plain") {
				s.execute(txn)
			} else if response := s.prepareTxn(txn); response.Participant != nil {
				version := rapid.SampledFrom([]uint64{0, response.Version, response.Version + 100}).Draw(t, "commit_version")
				commit := pb.TxnCommit{Version: version, Time: &pb.TxnCommitTime{TtlBaseMicros: int64(s.now.Add(time.Second))}}
				commits[txn.Phase.Attempt.ID()] = commit
				releases = append(releases, pb.NewRelease(txn.Phase.Attempt, response.Participant, commit))
			}
		}
		start := []byte(rapid.StringMatching(`[a-c]?`).Draw(t, "start"))
		readBackup := func() (lines []string) {
			reader := ShardReader{Shard: &pb.Shard{}, Reader: *s.newLockingReader()}
			reader.LastVersion = s.base.LastVersion
			require.NoError(t, reader.CommitIntents(commits))
			require.Equal(t, s.base.LastVersion, reader.LastVersion, "a later link could have a lower version")
			homeVersion := uint64(reader.LastVersion)
			for _, commit := range commits {
				homeVersion = max(homeVersion, commit.Version)
			}
			require.NoError(t, reader.Scan(start, func(record *pb.Record) bool {
				require.LessOrEqual(t, record.Version, homeVersion+2*uint64(len(commits)))
				lines = append(lines, fmt.Sprintf("%s=%s until %d", record.Key, record.Value, record.ExpiresAtMicros))
				return true
			}))
			return lines
		}
		before := readBackup()
		s.now = s.now.Add(time.Second) // A release follows its commit.
		for _, release := range releases {
			s.executeRequest(&pb.Request{Resolution: release})
		}
		require.False(t, s.evaluator.txns.HasLocks())
		require.Equal(t, readBackup(), before)
	})
}

// In a busy shard, one of many keys is always locked.
func TestBatchGetAndLoadHandlePrefixBeforeLock(t *testing.T) {
	s, load := newTestShard(t), &pb.LoadRequest{}
	s.prepareTxn(newIncrement("b#2", 1))
	userKeys := [][]byte{[]byte("a#1"), []byte("b#1"), []byte("b#2"), []byte("c#1")}
	readKeys := func(userKeys ...[]byte) *pb.Response {
		response, err := s.newLockingReader().Read(&pb.Request{Get: &pb.BatchGetRequest{Keys: userKeys}})
		require.NoError(t, err)
		return response
	}
	require.Len(t, readKeys(userKeys...).Records, 1)
	require.True(t, readKeys(userKeys[1:]...).Failure.IsLocked())
	require.True(t, readKeys(userKeys[0], userKeys[2], []byte("a#2")).Failure.IsLocked(), "a prefix would divide the partition a#")

	for _, key := range userKeys {
		load.Records = append(load.Records, &pb.Record{Key: key})
	}
	require.EqualValues(t, 2, s.executeRequest(&pb.Request{Load: load}).LoadedCount)
	load.Records = load.Records[2:]
	require.True(t, s.executeRequest(&pb.Request{Load: load}).Failure.IsLocked())
}

// A dead coordinator leaves many intents, and the resolution of each takes two commits.
func TestRequestBehindOverdueLockNamesLaterLocksToo(t *testing.T) {
	s, get, load := newTestShard(t), &pb.BatchGetRequest{}, &pb.LoadRequest{}
	for _, key := range []string{"a", "b", "c"} {
		s.prepareTxn(newIncrement(key, 1))
		get.Keys, load.Records = append(get.Keys, []byte(key)), append(load.Records, &pb.Record{Key: []byte(key)})
	}
	s.prepareTxn(newIncrement("d", 1))
	for _, expectedCount := range []int{1, 3} {
		require.Len(t, s.executeRequest(&pb.Request{Load: load}).Failure.GetLockHolders(), expectedCount)
		for _, request := range []*pb.Request{{Get: get}, {Scan: &pb.ScanRequest{Start: []byte("a"), End: []byte("d")}}} {
			response, err := s.newLockingReader().Read(request)
			require.NoError(t, err)
			require.Len(t, response.Failure.GetLockHolders(), expectedCount)
		}
		s.now = s.now.Add(time.Second)
	}
	page, err := s.newLockingReader().Read(&pb.Request{Scan: &pb.ScanRequest{}})
	require.NoError(t, err)
	require.Equal(t, "a", string(page.NextStart))
}

func TestGetOfLargeValueCountsAsCopied(t *testing.T) {
	s := newTestShard(t)
	s.execute(newSizedPut("a", pb.MaxValueBytes))
	get := &pb.TxnRequest{Mutations: []*pb.Mutation{{Kind: pb.Mutation_KIND_GET, Key: []byte("a")}}}
	writes := []Write{{PreparedWrite: prepareWrite(&pb.Request{Txn: get})}}
	_, _, err := Fetch(s.rows, CachedVersions{}, writes)
	require.NoError(t, err)
	require.Equal(t, pb.MaxValueBytes, s.evaluator.EstimateCopiedBytes(&writes[0]))
}
